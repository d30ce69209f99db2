# Request ids were lost once a split's parent had left, or beyond the 8 MiB that a repair carried
State: fixed
Kind: broken promise
Found by: reading [an earlier fix](short-window-loses-ids.md)

**How it showed.** In the simulation a shard split, and the lower half then moved off all three nodes. A retry of a write to the upper half, from before the split, got `id_too_old` within its two minutes.

**Cause.** Ids were stored only in a shard's steps. So they were deleted with the parent, and a repair had to fit all that it skipped into one step.

**Fix.** The store has [a shelf](../request-ids.md#ids-as-durable-state) for ids that belong to no step. A repair fills it piece by piece. A shard's ids go there before it is deleted, if a half stays.

**Tests.** `TestAHalfKeepsTheIDsOfAParentThatHasLeft`, `TestARepairCarriesAllTheIDsOfABusyShard` and `TestAShelvedNoteOutlastsCleaningUntilItIsCleared`.

**Cost.** Format 5 has one more kind of record in the log of steps. A repair copies 17 bytes for each write of the last two minutes, with no bound. Speed was not measured.
