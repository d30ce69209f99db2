# Unpacking the first folders again reset every sealer's log unnoticed, and the registry did not return from its next restart
State: fixed
Kind: lost data
Found by: an independent tester of reports

**How it showed.** The manual's start loop was run twice. Sealing went on, and after a clean restart none of 4,000 records could be proven.

**Cause.** The founding log had the name of the live one, `data/log`. `tar` unlinked it, and the sealer went on appending to its descriptor.

**Fix.** Renaming the founding log would not help the first folders that both releases have written, so the live one moved, to `data/raft/log`. `data/log` is read
only while that is missing, and is removed once it has been taken over. That is also the upgrade.

The same could happen to the new name, by a backup that is copied over a running sealer. So after each append the sealer checks that the name leads to a file of the size that it has
written, and otherwise writes the whole log anew before it acknowledges anything.

**Test.** `TestFilesPutOverALiveLogLoseNothing`. In the rerun all 4,000 records were proven.

**Cost.** One `stat` for each write of the log.
