# Under overload, some reads are answered late, in place of being refused at once
State: open
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestKnownAFloodOfReadsGetsItsShareOfASharedCore`

**How it showed.** At three times the peak, most reads were late by seconds. On three nodes with 128 shards a fifth then failed.

**Cause.** Overdue jobs stopped yielding, so reads waited for a core, which the gate does not see. Where it did hold them, it made the few requests of each client wait, and refused none. The rest queued in the client.

**Fix, in part.** Nodes refuse the reads that stay past their share, and a Go client whose callers outrun them fails the excess unsent. A stall's backlog is still served.
`TestReadsThatKeepComingFasterThanNodesServeThemFailAtOnce` and `TestTheBacklogOfAStallWaitsForFullNodes` show that. [The journal](../refusing-reads.md) has the runs.

**What is left.**

- On cores of their own, 2 to 4% of the reads are still slow, where the aim is 1%. A client that does not outrun the nodes has 5 to 15%.
- On nodes that share cores, it is 20 to 55%. Their jobs still stop yielding, which the test shows.
- There, 30 to 40% of the reads fail at three times the peak, while more writes are sealed than at the peak.
- With its reads, a registry that is held in memory sealed 0.81 of its peak, where the aim is 0.9.
- The TypeScript client keeps the excess waiting.
