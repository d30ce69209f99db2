# Starved of CPU, nodes and sealers with thousands of shards pass their least budget
State: open
Kind: broken promise
Found by: a developer (a model), in [a long run at the least budgets](../least-budgets.md)

**How it showed.** With 8,192 shards on too few cores, roots stalled for minutes. Nodes with 4,096 replicas and 240 MiB reached 337.

**Fixed.**

| Cause | Fix | Test |
|---|---|---|
| A batch counted for its writes alone. With so many shards most have one, and take about 1.5 KB more | That counts, and narrows the senders' window | `TestASealedBatchCountsForItsMemory`, `TestAWindowOfLoneWritesLeavesRoomForTheirBatches` |
| Each read of a stored epoch decoded all the node's shards | It keeps only the wanted one | `TestAStoredEpochTakesMemoryOnlyForTheWantedShards` |
| Each copy of the whole map grew by appending | It is made at its size | None |
| A sealer checked all shards' attestations at once, in 40 MB | 2,048 at a time | None for its memory |

**What is left.** With all but the last fix, 14 minutes took nodes to 252 MiB of 224, and sealers to 281 of 256. Both kept their budgets through a flood of reads, and passed them only after a repair had stalled the roots.
No one holder is large any more:

- A node's live heap is about 120 MB at rest, of which `Node.weigh` counts about 70. The map and the epochs, which grow with the registry, are in no part of the budget.
- Four readers of stored epochs hold 16 MB of files. Notices wait for the loop at their encoded size, and took 15 MB decoded.
- A sealer's five past epochs take about 60 MB, where 40 are assumed. Its log's entries and its notices are not sized by the budget, and its peers' queues have no common limit.

Memory is still measured after each collection, and only copies reserve theirs first. Nothing holds up intake while the collector is behind, so [a starved node](starved-node-passes-its-budget.md) can pass any budget a little.
That machines [ran out of memory at the full size](../memory.md#what-the-kernel-does-not-count) is neither shown nor ruled out, since that size has not been run again.

The next thing to try is to count the registry's shards in `Node.weigh`. That would make such nodes refuse puts at a budget with which they take them now.

**Test.** `TestKnownThousandsOfReplicasKeepToTheBudget` has the load, without the floods and repairs. In its one run so far, the bug did not show.

**Cost.** A node with little memory and many shards takes fewer lone writes at once. Speed is not measured.

In one later run at 8,192 shards, on six cores of a busy machine, sealers of 256 MiB stayed under 240 MiB for two minutes. Then 83% of the writes were late or failed, and one reached 282 MiB.
In another, on four shared cores, one reached 270 MiB, and 97% of the last writes were late or failed.
