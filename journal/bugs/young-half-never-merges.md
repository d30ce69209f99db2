# A half that shrank before its first report never merged
State: fixed
Kind: broken promise
Found by: the authors, from a test that failed now and then
Test: `TestAHalfThatShrankBeforeItsFirstReportMergesOnceThatIsAllowed`

**How it showed.** `TestAnEmptiedQueueGivesItsShardNumbersBack` now and then ended with four records in two or three shards. That was first put down to a busy machine.

**Cause.** The ledger does not note splits from before merges were allowed, so such a half looked like one of the founder's shards. Those merge only once they are seen to shrink, and its records had gone before it reported.

**Fix.** The first fix had the planner remember the splits that it had seen, which a new leader forgot. The ledger cannot tell such a half from a founder's shard, but `allow-merges` dates a split for each shard that has any cut.
The planner now goes by that date, and remembers nothing.

**Cost.** A founder's shard that was written before `allow-merges`, or that has split, merges as any other does once it is small and idle.
