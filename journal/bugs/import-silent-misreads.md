# `import` stored other values than the file had, with exit code 0
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client and the command line

**Cause.** Each library was forgiving in its own way, and nothing looked at what it had forgiven.

| Input | Was | Is |
|---|---|---|
| CR CR LF, or another CR outside quotes | Part of the last field | A stop if the header has it, else a bad line |
| Joined tables, only one with spaces after its commas | Read in the first one's style | Each read in its own |
| `value` twice, or with `Value`, in JSON | The last won | A bad line; members are listed by token (`format/jsonobject`) |
| Half of a surrogate pair, or an odd byte, in UTF-16 | U+FFFD | A bad line. The decoder of x/text cannot report it, so a small one replaces it |
| Half of a pair in JSON, beside the text `\\ufffd` | U+FFFD | A bad line |
| A row of spaces | Dropped uncounted | A record if quoted, else a bad line |
| The key `sep=` with no value | Dropped uncounted | A record, unless a header follows |
| A byte-order mark before a record | Part of its key | A bad line |
| UTF-16 joined to UTF-8 | Keys and values full of NULs | A stop |

**Test.** `TestALineIsReadAsItStandsOrNamed`. All five of the tester's files are now read rightly or reported.

**Cost.** Some files that were misread are now refused. On a busy machine, records of 230 bytes were parsed at about 135,000 a second from JSON Lines,
where it had been 250,000, and at 540,000 from CSV, where it had been 680,000 to 880,000.
