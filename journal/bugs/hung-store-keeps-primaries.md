# A node whose store hung stayed primary, and starved its shards of writes
State: fixed
Kind: broken promise
Found by: a tester, which is a model, on real processes

**How it showed.** One of three nodes had its store frozen while its WAL still synced. Its shards sealed one put in 14 s, and it still led them after four minutes.

**Cause.** Only the WAL was timed. The store's queue filled, flow control shut the window, and no detector saw anything.

**Fix.** A sealed cut that has waited 8 s for the store, in a queue that is half full, counts as a wait for the disk. The planner compares that with the other nodes, and moves the primaries.
The tester's script then had 30 puts a minute sealed in every shard.

**Tests.** `TestPrimariesLeaveANodeWhoseStoreHangs`, which fails without it, and `TestPrimariesStayWhenEveryStoreHangs`.

**What it cost.** No format changed. Speed was not measured.
