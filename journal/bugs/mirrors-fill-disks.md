# Reads of one shard put its mirrors on nodes without room, whose own shards then refused puts
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** Three nodes with small disks became mirrors of a shard of 115 MB, and a put to their own shard was refused with `disk_full`.

**Cause.** The planner chose the nodes that held least, and knew nothing of their room until they were full.

**Fix.** Nodes report their room. A mirror needs 1.6 times its shard, and is dismissed, and not given back for 15 minutes, if its node runs short of disk or memory. Moves had the
same mistake: they now pass over such nodes, unless a replica must be saved and no other will do. Memory is not predicted, so a mirror can still cause an epoch or so of `memory_full`.

**Test.** `TestReplicasMoveToNodesWithRoom`. Mirrors have given way to [caches](../caches.md), which use no disk. On the real programs every put is now sealed.

**Cost.** One more number in a node's report.
