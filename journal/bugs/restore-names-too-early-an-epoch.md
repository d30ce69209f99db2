# A `restore` that is run again at once can name an epoch that lacks the records
State: open
Kind: wrong answer
Found by: an independent tester of the operator's tools

**How it showed.** A `restore` was killed just before its writes were sealed. The next run exited with 0, wrote nothing, and said that the new registry held all 2,000 records by epoch 6.
That epoch had none. Nothing is lost, but whoever pins or announces that epoch has the wrong one.

**Cause.** `Restore` (`tools/backup/restore.go`) allows for such a seal only if its first count finds nothing missing. If the seal comes after that count, `write` compares anew
and has nothing to write. Its summary then has no epoch, so the result is the one from before the count.

**Test.** The tester's script, among the known issues. It showed the bug in 6 runs of 11, of up to 20 tries each. In the control the second run waits for the seal.
