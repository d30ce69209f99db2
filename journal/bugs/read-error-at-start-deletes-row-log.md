# A read error at a start made a node skip its log of rows, and then delete it
State: fixed
Kind: lost data
Found by: an independent tester of the store

The replay took zeros for what it could not read. No row was then pending in the segment, so the first tidying deleted it.

The design and its cost are in [failed-reads.md](../failed-reads.md).

Tests: `TestAStartThatCannotReadAFileLosesNothing`, and in the simulation `TestReadsThatFailForAWhileLoseNothing` and `TestABadSectorKeepsNoNodeDown`.
The script lost the records before the change, and now finds them all.
