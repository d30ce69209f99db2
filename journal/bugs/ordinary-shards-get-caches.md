# When all nodes are full, ordinary shards get caches, which fill them further
State: fixed
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestOnlyAShardThatStandsOutGetsCachesWhenAllNodesAreOverrun`, `TestAShardThatHasCooledLosesItsCachesThoughAllNodesAreFull`, `TestABurstOfHeldBackReadersBringsNoCachesToFullMachines`, `TestOrdinaryReadsOverrunNoNodeThatHoldsItsSendersBack`

**How it showed.** Under three times the registry load, all 16 shards of a small registry got caches, and those took a third of the cores.

**Cause.** A few hundred reads a second overrun a node that is full of other work. Its guard compared them with the writes that it took, and those fall in an overload.
The planner never asked whether other nodes had less to do. Busy caches then counted as a reason to keep them, and to name more.

**Fix.** The planner compares the shard with the median node, and asks for three times as many reads while most machines are full. It then names no caches for busy machines alone, and dismisses those of ordinary shards.
A node whose senders wait reports no overrun under 1,000 reads a second for each core. [The journal](../overload-with-reads.md) has the runs.

**Cost.** On full machines, a shard that turns hot gets its caches only once its primary serves about 1,000 of its reads a second, and an epoch or two later.
