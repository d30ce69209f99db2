# A table file that is cut within its last value seals the fragment
State: limit
Kind: wrong answer
Found by: a reader of the journal (a model), as the remainder of [an earlier fix](cut-table-seals-a-fragment.md)
Test: `TestInputThatWasCutOffIsNotTakenForWhole`

**How it showed.** Under the header `key,value`, a file ended with `price/b,25` and no line end. `import` sealed 25 over the true 2500, and exited with 0.

**Cause.** Editors and many programs leave out a file's last line end, and RFC 4180 allows that. So its absence was taken for no sign.

**What is fixed.** Before it seals such a last value, `import` reads the key. If the value is a proper start of the stored one, or the read fails, the row is a bad line, whose message asks for a line end. So a fragment no longer replaces the value that it was cut from.
A value whose quotes are closed is whole, unless the stored one goes on with a quote.
A cut inside quotes, a character, a pair of hex digits or a JSON object was already an error, and so was any such row from a pipe.

**What cannot be fixed.** If the key is new, or its value is changing, the cut file is byte for byte a whole file that someone else saved, and the registry is in the same state for both. No program can seal the one and refuse the other.
The same holds for a file that is cut at a line end, which loses rows and spoils none.

| Option | Against |
|---|---|
| Refuse every last row without a line end | It refuses files that are valid, common, and that all releases took |
| Warn | The fragment is still sealed |
| **Refuse what would shorten the stored value** | One read. A whole file that really changes 2500 to 25 in its last row needs a line end |

JSON Lines and quoted CSV show every cut within a value.
