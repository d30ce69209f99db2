# A node whose disk filled during writes never deletes the replicas that have moved away, and stays full
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** One node of six had its disk filled just after a seal, while every shard took 20 writes a second. Its replicas were made anew elsewhere. A minute later, with a window of 8 s, `members` gave it 0 shards,
but it still had all 139 MiB of them, and so stayed full. [The manual](../../docs/scaling-out.md#moves) says that the old member deletes its copy once its epochs have left the window.
If nothing was written in that epoch, or the disk filled at another moment of it, the node deleted them.

**Cause.** The epoch's batches are in the committer's queue (`node/commit.go`), which fails with `ErrFull` and is tried again for ever. `shard.commits` stays above zero, so `atRest` is false,
and `dropShards` (`node/upkeep.go`) passes over exactly the shards whose deletion would make the room. `expendable` (`node/reserve.go`) has the same test, so a stale copy that is still listed stayed too.

**Fix.** Both ask `committer.deletable`, and between two tries `withdraw` takes the shard's cuts out of the queue. The WAL is still trimmed only once the store has all other cuts from before the checkpoint.
A split's upper half is read from its parent until it is stored, so it keeps that parent and goes first. If it is stale it goes however small it is, or it would keep a stale parent for ever.
A damaged copy is not reset while its cuts wait, so the batches that it holds no longer keep it either; no test covers that. The other uses of `atRest` start loads, checks and repairs, which free no room.

**Test.** `TestAFullNodeDeletesAMovedReplicaWhoseCutItCannotStore`, `TestAFullNodeDeletesAStaleCopyWhoseCutItCannotStore`, `TestAFullNodeKeepsAParentOnlyWhileItsUnstoredHalfIsNeeded`
and `TestTheWALAwaitsTheCutsThatAreNotWithdrawn`. With the tester's script the node kept 154 of 154 MiB before, and 11 MiB after.

**Cost.** None on the path of writes or reads.
