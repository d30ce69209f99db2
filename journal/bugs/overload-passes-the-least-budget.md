# Starved of CPU, nodes and sealers with thousands of shards pass their least budget
State: open
Kind: broken promise
Found by: a developer (a model), in [a long run at the least budgets](../least-budgets.md)
Test: `TestKnownPastEpochsFitTheLeastBudget`

**How it showed.** With 8,192 shards on too few cores, roots stalled for minutes. Nodes with 4,096 replicas and 240 MiB reached 337.

**Fixed.**

| Cause | Fix | Test |
|---|---|---|
| A batch counted for its writes alone. With so many shards most have one, and take about 1.5 KB more | That counts, and narrows the senders' window | `TestASealedBatchCountsForItsMemory`, `TestAWindowOfLoneWritesLeavesRoomForTheirBatches` |
| Each read of a stored epoch decoded all the node's shards | It keeps only the wanted one | `TestAStoredEpochTakesMemoryOnlyForTheWantedShards` |
| Each copy of the whole map grew by appending | It is made at its size | None |
| A sealer checked all shards' attestations at once, in 40 MB | 2,048 at a time | None for its memory |
| A sealer kept the epoch that it had last loaded beside its cache, to derive the next from | It starts from the nearest epoch in the cache | `TestAnEpochThatLeavesTheCacheLeavesMemory` |
| A cached epoch counted 1 KiB for each shard. It took 1,160 bytes with keys of five bytes, and about 1.5 KB in the long run | A shard in use counts 1.5 KiB | `TestPastEpochsKeepToTheBudget` |

**What was left then.** With the first three fixes, 14 minutes took nodes to 252 MiB of 224, and sealers to 281 of 256. Both kept their budgets through a flood of reads, and passed them only after a repair had stalled the roots.
No one holder is large any more:

- A node's live heap is about 120 MB at rest, of which `Node.weigh` counts about 70. The map and the epochs, which grow with the registry, are in no part of the budget.
- Four readers of stored epochs hold 16 MB of files. Notices wait for the loop at their encoded size, and took 15 MB decoded.
- A sealer keeps four past epochs whatever its budget, which take about 48 MB. Its log's entries and its notices are not sized by the budget, and its peers' queues have no common limit.

**Changes that were weighed, and not made.** These are from reading the code, and none was run.

| Change | Why not |
|---|---|
| Weighing a waiting notice at its decoded size | With 4,096 replicas one notice would take half of a 7 MiB inbox. The next would then hold up every peer, and the keeper's requests behind it, after one late epoch in place of about three. It would save about 7 MB |
| Fewer readers of stored epochs | A read that waits too long for its turn asks a sealer, which is short of memory too |
| Compacting the sealers' log sooner | Its two stretches take up to eight times the state, so they grow with the shards and not with the load. More snapshots would cost CPU, which is what these sealers lack |
| One limit for all peers' queues | One node that does not read could fill it, and the others would lose their notices |

**Cost.** A node with little memory and many shards takes fewer lone writes at once. A sealer with little memory caches up to a third fewer past epochs. Speed is not measured.

On six idle cores, with 7,000 writes a second and no reads of old epochs, sealers of 256 MiB peaked at 241 to 242 in three runs each before and after the last two fixes. So that load shows no gain from them, and no cost in CPU.

In one later run at 8,192 shards, on six cores of a busy machine, sealers of 256 MiB stayed under 240 MiB for two minutes. Then 83% of the writes were late or failed, and one reached 282 MiB.
In another, on four shared cores, one reached 270 MiB, and 97% of the last writes were late or failed.

## The fix for nodes

It shows every time if all the servers are put on one core, under 3,000 writes a second. Nodes of 256 MiB with 4,915 replicas then reached 271 to 291 MiB.

| Cause | Fix | Test |
|---|---|---|
| Notices that waited for the loop took 34 MB, and counted for a quarter of that | They are charged to [the account](../one-account.md) at their decoded size. With memory to spare more may wait than before, and with none only one | `TestNoticesPileUpOnlyInFreeMemory` |
| Readers of stored epochs took 18 MB, and counted for nothing | They are charged too, and take turns when memory is short | `TestTakersWaitInOrderAndNoneIsTooLarge` has the turns |
| After faults, a node asked the sealers about several missed epochs at once, and kept every answer with all its shards and its encoded form: over 80 MB | It keeps only the shards that missed each. While memory is short, only one answer waits to be stored | None for its memory |
| A replica counted 15 KiB, and held about 20 at rest and 30 in overload. Its part of the newest epochs was in no part of the budget | It counts 25 KiB. So 256 MiB hold about 3,400 replicas of eight slots, and not 5,600 | `TestManyReplicasCountForTheirEpochs` |

[The journal](../one-account.md#results) has what each gained. Go's limit is still soft, so [a starved process](starved-node-passes-its-budget.md) is held to its budget by a margin, and not by a proof.
No sealer passed its budget in any of these runs, before or after. Nothing was changed for them but their ports and inboxes, so the earlier peaks of sealers are not explained.

**Cost.** A node with between 3,400 and 5,600 replicas for each 256 MiB now refuses puts, and names the budget that it needs. With 4,915 it had refused a sixth of 500 writes a second as overloaded, and passed its budget without being starved.

## The fix for sealers

| Cause | Fix | Test |
|---|---|---|
| Four past epochs stayed whatever the budget, which is 48 MiB at 8,192 shards. Up to 1,024 sketches of 120 KiB counted for nothing | Both are charged, and give way at the next tick when the account is short. Two epochs stay | `TestPastEpochsGiveWayWhenTheProcessIsShort` |
| The log and the backlogs showed only after a collection | They are charged at each tick. They do not give way, since a sealer that dropped them would stall | `TestASealerIsChargedAndGivesWayWhileNothingIsSealed` |
| In every process, a measurement took all that the claims held as counted, though it came from a collection that may have been earlier. A claim took all of 100 MiB twice | What the claims have gained since the last measurement comes out of the room | `TestACollectionForgivesNothingThatItMayNotHaveSeen` |

**Cost.** A sealer that is short of memory reads more past epochs from its disk. While the claims grow, their gain may count twice until the next collection. That never makes a process short.

## What stays open

Sealers of 256 MiB were seen at 270 to 282, and that has not been repeated with and without this fix. In one run with it, of 8,192 shards under writes and reads of old epochs on three crowded cores, they peaked at 232 MiB.
By counting, a sealer of 8,192 shards still starts with 160 MiB for its live data, and keeps 24 MiB of past epochs beyond that. For nodes the fix is in part a refusal, and their fullest under faults was within 4% of the budget.

`TestThousandsOfReplicasKeepToTheBudget` has the first test's load, and fails if any process passes its budget. It takes eight minutes, and runs only with `-least-budget`.
In one run on two cores, with eight nodes, every process peaked at 230 to 232 MiB of 256. With five, which refuse puts, nodes reached 233 and sealers 208. That load has no faults.

The leader's offers and backlogs counted for nothing, and take about 30 MB at 10,000 transactions a second. They are now charged, and it sheds what would take over a quarter of its memory.
Three sealers of 256 MiB and 8,192 shards were then put on one core with four busy loops, for 45 s, under 5,000 writes and 1,000 transactions a second. They peaked at 231 to 232 MiB, with live heaps of 84 to 119 MB.
Their nodes were overloaded, so only some shards changed in each epoch. That run does not show the earlier peaks either, and the count above still stands.
