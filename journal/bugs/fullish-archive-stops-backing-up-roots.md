# An archive stopped backing up the root log before its disk was full
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** An archive without a bucket had a fifth of its disk free. Once its early epochs had expired, a recovery lacked the roots of epochs 3 to 181.

**Cause.** Each block of roots asked for the room that a whole first copy leaves free, which is up to a quarter of the disk.

**Fix.** The roots since the archive joined are stored however little room is left. Earlier ones stop only where following does, and delay no later block. A run is [not deleted](../survey-and-deletions.md) while it has the only copy of a root.

**Test.** `TestTheRootLogIsStoredOnANearlyFullDisk` and `TestARunStaysForItsDueEpochsItsRootsAndItsCharter`.

**Cost.** About 20 MB a day may go into the disk's reserve.
