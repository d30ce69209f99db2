# A witnessed `get` took the old value of a node that was cut off
State: fixed
Kind: wrong answer
Found by: an independent tester of the fix for the slowest witnesses

**How it showed.** Two relays shared two witnesses. A backup was cut off from its peers, a key was overwritten, and 6 s later its primary was paused. 127 of 320 commands printed the old value,
and none before [that fix](slowest-witnesses-outlast-reads.md). The value was true of an old root, which the threat model allows.

**Cause.** The read fetched no first root, so its second attempt had no least epoch. And a relay gave the oldest checkpoint that would do, to which the backup could link its root.

**Fix.** The first root is back. A relay gives its newest checkpoint, or while it shares witnesses its newest milestone, if that will do.

**Tests.** `TestAnOldRootGetsARecentCheckpoint`, `TestFirstReadsShareOneWitnessedRoot`. With the real programs 0 of 320 commands printed the old value.

**Cost.** A first read waits for witnesses twice again.
