# A read error at a start made a node skip its log of steps, and then delete it
State: fixed
Kind: lost data
Found by: an independent tester of the store

The replay took zeros for what it could not read, so no step in those segments seemed needed, and cleaning deleted them. A shard without steps lost its rows too, 150 epochs later.

The design and its cost are in [failed-reads.md](../failed-reads.md).

Tests: `TestAStartThatCannotReadAFileLosesNothing`, and in the simulation `TestReadsThatFailForAWhileLoseNothing` and `TestABadSectorKeepsNoNodeDown`.
The script lost the records before the change, and now finds them all.
