# An archive went on after a failed fsync, and showed a statement that a power cut could take back
State: fixed
Kind: broken promise
Found by: a tester (a model), by reading the code
Test: `TestOnlyAFailedFsyncOfTheStatementEndsTheArchive`, `TestAStatementThatIsShownAfterARestartOutlastsAPowerCut`

**How it showed.** An archive only logged a failed fsync of its statement, where R13 ends the process. It passed over those of its limits and its lessors in silence.
`retain` was never shown a statement whose write had failed. But after a restart the archive showed whichever file it found, and the last process may have died before it synced the folder. A power cut just after that `retain` could then take the statement back.

**Fix.** A failed fsync of any of the three files ends the archive. It syncs its folder before it shows a statement that it has found there.

A restarted node had the same fault, since it syncs that folder only when it makes a file. It now syncs it too (`TestAStatementThatANodeShowsAfterARestartOutlastsAPowerCut`).

**An option that was not taken.** A node ends at any failure of that write, but for a full disk or a shortage. An archive may have the only copy of its epochs, so it should go on serving them from a disk that has become read-only.
