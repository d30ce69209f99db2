# An archive that returned within its hold ended that hold
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestAnArchiveThatSaysLessThanBeforeKeepsItsHold`, `TestAnArchiveThatReturnsWithAnOldDiskKeepsItsHold`

**How it showed.** An only archive was down for half of its hold. It came back with an old disk, or could not read its newest volume for 10 s. The window jumped to its usual start, and 11 of 15 held epochs were lost.

**Cause.** Its first report named the epoch after the newest volume that it could open. The ledger counted the hold from that epoch, and so found it used up. A restart during the first copy after a gap would report the same.

**Fix.** The ledger counts the hold from the highest epoch that the archive has ever reported. The archive takes its own deadline from that figure too. See [the design](../who-ends-the-hold.md).

**Cost.** One number for each archive in the ledger.
