# An import can take nodes so far past memory_full that none starts again with the same --memory
State: open
Kind: crash
Found by: an independent tester of the shards

**How it showed.** Three nodes of 128 MiB took an import until they refused puts, and went on serving. After a restart all three exited and asked for 160 MiB.

**Cause.** `reviewFit` weighs sealed state once an epoch, so writes under way still land. `checkStoredFit` allows only an eighth more at a start.

**What is left.** No fix has been tried. The weighing must count the writes under way, and a node must start, refusing puts, on whatever it accepted.

**Test.** The tester's script, among the known issues.
