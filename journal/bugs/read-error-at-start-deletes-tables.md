# A read error at a start made a node delete intact tables
State: fixed
Kind: lost data
Found by: an independent tester of the store

With reads of the tables failing for 3 s of a start, all three nodes deleted all their tables. `rows.Open` took a table whose index it could not read for a damaged one.

The design and its cost are in [failed-reads.md](../failed-reads.md).

Tests: `TestAStartThatCannotReadAFileLosesNothing`, and in the simulation `TestReadsThatFailForAWhileLoseNothing` and `TestABadSectorKeepsNoNodeDown`.
The script lost the records before the change, and now finds them all.
