# A read error in a fold made it drop what it could not read, and delete the intact table
State: fixed
Kind: lost data
Found by: an independent tester of the store

The fold left out unread blocks, wrote zeros for unread values, and told of it only after its tables had replaced the old ones. The copy of a split's upper half left them out too, and now fails instead (`TestASplitThatCannotBeCopiedIsNotCommitted`). A read that came short without an error counted as loss as well.

The design and its cost are in [failed-reads.md](../failed-reads.md).

Tests: `TestFoldsAndCleaningThatCannotReadLoseNothing`, `TestABadSectorGoesOnlyOnceItsRecordsAreStoredAgain`, and in the simulation `TestReadsThatFailForAWhileLoseNothing` and `TestABadSectorKeepsNoNodeDown`.
The script lost the records before the change, and now finds them all.
