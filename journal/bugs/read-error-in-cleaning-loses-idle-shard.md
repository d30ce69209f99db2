# A read error while the log of steps was cleaned deleted an idle shard's page list
State: fixed
Kind: lost data
Found by: an independent tester of the store

Cleaning skipped a step that it could not read, and deleted the segment all the same. Memory hid the loss until the next restart.

The design and its cost are in [failed-reads.md](../failed-reads.md).

Tests: `TestFoldsAndCleaningThatCannotReadLoseNothing`, and in the simulation `TestReadsThatFailForAWhileLoseNothing` and `TestABadSectorKeepsNoNodeDown`.
The script lost the records before the change, and now finds them all.
