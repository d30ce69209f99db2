# A node whose disk filled during writes never deletes the replicas that have moved away, and stays full
State: open
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** One node of six had its disk filled just after a seal, while every shard took 20 writes a second. Its replicas were made anew elsewhere. A minute later, with a window of 8 s, `members` gave it 0 shards,
but it still had all 139 MiB of them, and so stayed full. [The manual](../../docs/scaling-out.md#moves) says that the old member deletes its copy once its epochs have left the window.
If nothing was written in that epoch, or the disk filled at another moment of it, the node deleted them.

**Cause.** The epoch's batches are in the committer's queue (`node/commit.go`), which fails with `ErrFull` and is tried again for ever. `shard.commits` stays above zero, so `atRest` is false,
and `dropShards` (`node/upkeep.go`) passes over exactly the shards whose deletion would make the room. `expendable` (`node/reserve.go`) has the same test, so a stale copy that is still listed should stay too. That was not run.

**A design, not built.** Take a released shard's cuts out of the queue, between two tries.

**Test.** The tester's script, among the known issues. In the control nothing is written while the disk fills.
