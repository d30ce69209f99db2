# `import` applied the deletes of `watch --keys-only`, and none of its puts
State: fixed
Kind: lost data
Found by: a tester (a model), as a lead
Test: `TestSources`, and "import of hashes" in `TestRecordCommands`

**How it showed.** A record was renamed, and `watch --json --keys-only | import -` fed a copy. The copy lost the old key and never got the new one. The import named the put as a bad line and went on. It wrote no empty value.

**Cause.** A put without its value is a bad line, but a delete of such a watch looked like any other. `--into` already refused the flag.

**Fix.** The watch marks its start and its deletes with `keys_only`. An import stops at such a line, and so before any write. It also stops at a put that has only a hash, which covers an earlier release's output from its first put on.
With `--value-column value_hash` it goes on, since that makes a whole copy of the hashes.

**Cost.** Whoever wants only the deletes of a watch must leave out `--keys-only`, or drop the mark.
