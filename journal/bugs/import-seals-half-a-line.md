# After a read error in the middle of a TSV line, `import` wrote the fragment as the value
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client and the command line

**How it showed.** A connection was reset after `price/b<TAB>12`, and 1250000 became 12.

**Cause.** `bufio.Reader.ReadLine` returns the bytes before an error as a line, and the error only with the next call.

**Fix.** `lines.read` gets bytes and error together, drops the bytes, and keeps the error. CSV used to read beside it, and now takes its lines
from it too, so all formats share one rule.

**Test.** `TestInputThatIsCutAnywhereYieldsOnlyWholeRecords` cuts each format at every byte. The first case now leaves the record as it was.

**Cost.** None.
