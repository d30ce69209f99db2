# A read error at a start made a node skip its WAL, and delete it at the next checkpoint
State: fixed
Kind: lost data
Found by: an independent tester of the store

After a power cut, a sealed write was only in the three WALs. `Log.read` ignored `EIO`, and the checkpoint deleted the segment. In the same function, one flipped bit in the magic lost a whole segment, and a full disk that copies on writing stopped the start. Both are fixed too.

The design and its cost are in [failed-reads.md](../failed-reads.md).

Tests: `TestASegmentThatCannotBeReadStaysUntilItIsGivenUp`, and in the simulation `TestReadsThatFailForAWhileLoseNothing` and `TestABadSectorKeepsNoNodeDown`.
The script lost the records before the change, and now finds them all.
