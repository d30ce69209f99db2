# A former holder is never refilled from the folder that it has set aside
State: fixed
Kind: broken promise
Found by: reading the code, and then the simulation

**How it showed.** A node attests a cut and loses power before it hears of the seal, so it has that cut only in its WAL. The shard moves away, and all its members then lose their disks.
The node starts while its disk fails reads, and sets its store aside. Two minutes after the disk had recovered, the shard still answered `recovering`. The folder is not deleted.

It is the same if a pin keeps the node listed, and a restart of the node does not help. If its reads never fail, the shard comes back. So it does if the folder has the cut itself.

**Cause, by reading.** `Asides.Refill` brings a shard back from a folder, for the WAL to go on from. Only a repair that has failed calls it, and a former holder never repairs.

**Fix** (`node/recovery/fallback.go`). Going back to one's own store was a step of a failed repair. It is now also a chore of its own, for a former holder that has no base and has batches
which its store lacks. That copy is refilled, if there are folders, and loaded again, after the same doubling wait.

**Test.** `TestAFormerHolderReplaysItsWALOnceItsDiskReadsAgain`, in the simulation. Its three cases with a folder failed before; a brief fault never did.

**Cost.** A former holder whose damage lasts tries again every 32 s until it is released.
