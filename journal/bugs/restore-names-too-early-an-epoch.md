# A `restore` that is run again at once can name an epoch that lacks the records
State: fixed
Kind: wrong answer
Found by: an independent tester of the operator's tools

**How it showed.** A `restore` was killed just before its writes were sealed. The next run exited with 0, wrote nothing, and said that the new registry held all 2,000 records by epoch 6.
That epoch had none. Nothing is lost, but whoever pins or announces that epoch has the wrong one.

**Cause.** `Restore` (`tools/backup/restore.go`) allows for such a seal only if its first count finds nothing missing. If the seal comes after that count, `write` compares anew
and has nothing to write. Its summary then has no epoch, so the result is the one from before the count.

**Fix.** Every run that succeeds now ends by asking for the latest root, which is no older than any read that found a record.
`import` does not share the mistake: it counts a record only with an epoch that holds it.

**Test.** `TestARestoreWithNothingLeftToWriteNamesAnEpochThatHasTheRecords` has the records sealed just after the count.

**Cost.** One more read of the root.
