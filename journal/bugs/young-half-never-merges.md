# A half that shrank before its first report never merged
State: fixed
Kind: broken promise
Found by: the authors, from a test that failed now and then
Test: `TestAHalfThatShrankBeforeItsFirstReportMergesOnceThatIsAllowed`

**How it showed.** `TestAnEmptiedQueueGivesItsShardNumbersBack` now and then ended with four records in two or three shards. That was first put down to a busy machine.

**Cause.** The ledger does not note splits from before merges were allowed, so such a half looked like one of the founder's shards. Those merge only once they are seen to shrink, and its records had gone before it reported.

**Fix.** The planner remembers the splits that it has seen. A new leader does not, and then merges such a half when it is empty, or when a split needs its number.

**Cost.** None.
