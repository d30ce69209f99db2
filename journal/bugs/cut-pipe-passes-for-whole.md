# A pipe whose producer died between lines passed for whole
State: fixed
Kind: wrong answer
Found by: a reader of the manual (a model), which admitted it
Test: `TestInputThatWasCutOffIsNotTakenForWhole`, `TestAPipedTransactionIsTakenOnlyWithItsEnd`

**How it showed.** `txn -` committed the lines that it had got, so a root showed half of the intended transaction. `range --json | import -` exited with 0 when `range` had died.

**Cause.** A reader of a pipe sees the same end whether the writer finished or died, and neither input had to show its end.

**Fix.** A transaction that is not read from a file needs the last line `{"end":true}`. The first record of `range --json` has the member `starts_range`, and an import that has seen more of those than last lines fails. So does one whose pipe is empty, which is what a `range` leaves that dies at once.

| Option for the range | Against |
|---|---|
| A line of its own before the records | Every script that takes all lines but the last for records would break |
| Hold back each record's last bytes, so that a death tears a line | It changes no output, but misses a cut that `ssh`, `head` or a full disk makes at a line end |
| **A member in the first record** | A filter that keeps that record and drops the last line now gets an error, which says what to do |

**Cost.** Scripts that pipe a transaction, here-documents included, need one more line. A script whose filter may leave nothing to import now sees exit code 1. The output of an earlier release's `range` has no mark, and is taken as before.
