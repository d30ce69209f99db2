# An independent check with merges, archives and copies of sealers

A model that wrote none of that code extended [the recorder](check-after-speed.md). **Ten runs showed no lost write, wrong answer, false proof, second root, data race
or crash.** The five on f68a0087 also kept every limit on time. The earlier ones found a bug in the Go client, which is fixed, and a stall of the archives, which is not.

## The promises

All those of [the earlier check](check-after-speed.md#the-promises) were judged again, but for rolling upgrades and restores. These are new.

| Promise | How the record is judged |
|---|---|
| A merge changes no record (M2 to M4) | Six prefixes fill, split, empty, rest and fill again with the same keys. Writes and transactions race with the merges. Reads and ranges in Go and TypeScript, and watchers in both and on the command line, are held against all writes |
| An id counts once across a merge (M1) | One write in 25 is repeated at about the time of the merge. No shard may leave the root within an id's life of a write |
| An absorbed shard proves its epochs, and its number waits (M5, M6) | Each epoch's shards are recorded, and must add up to its root. Some epochs before merges are pinned. No number may return within the window |
| An archive proves every epoch, and never wrongly (R18) | Three archives fail all the time, and two lose or damage their disks. One has its edges among merging shards. At the end each alone must prove a key at every epoch, and a late watcher must get every step |
| One epoch has one root (R4, R14) | Fresh or old copies of one to three sealers run beside the originals, and each node's route flips between them. Nodes' roots are polled with no client between |
| An appealed transaction is whole, once, and unseats no honest primary (R22) | Go and TypeScript publishers are cut off from write ports. The sealers must name no censor |
| Claimed demand alone brings no mirror | A reader claims the greatest rate for every shard and sends bad bodies, first alone and then beside a crowd |
| Roots' times do not go back while the clocks are right | From the signed roots |

## Method and runs

Four or five nodes, three sealers and three archives ran in network namespaces, beside other clusters on the same cores. Kills, pauses, partitions, drains, and hung, damaged, old and empty
disks overlapped. Each process's oldest copy is from the start of the run. A *probed* build overwrites freed memory. Some also shorten an id's life, so that merges come sooner.

| Code | Build | Faults | Sealed writes | Transactions | Merges | Reused numbers | Result |
|---|---|--:|--:|--:|--:|--:|---|
| 0cd0c073 | Probed, no archives | 76 | 290,760 | 915 | | | Passed |
| 0cd0c073 | Probed, ids of 20 s | 34 | 95,880 | 1,337 | 1 | 0 | Findings 1 and 2 |
| 2a212ab5 | Probed, ids of 20 s | 152 | 218,399 | 2,571 | 14 | 0 | Finding 1 |
| 2a212ab5 | Unchanged | 232 | 232,503 | 3,047 | 4 | 0 | Findings 1 and 3 |
| ccbcd1f9 | Probed, ids of 20 s | 169 | 218,925 | 2,783 | 9 | 0 | Finding 4 |
| f68a0087 | Unchanged, real disk, large shards | 129 | 503,165 | 1,836 | 0 | 0 | Passed |
| f68a0087 | Unchanged, real disk | 216 | 214,554 | 3,156 | 25 | 23 | Passed |
| f68a0087 | Probed, ids of 20 s | 170 | 225,947 | 2,691 | 51 | 50 | Passed |
| f68a0087 | Probed, `-race`, ids of 30 s | 165 | 67,920 | 1,301 | 6 | 6 | Passed |
| f68a0087 | Probed, a fiftieth of the store's memory | 89 | 369,870 | 1,523 | 0 | 0 | Passed |

ccbcd1f9 has the same Go code as f68a0087. On f68a0087, 70 of the 82 merges came within 2 s of a fault, and archives gave 9,005 answers. Every shard took a write within 6.2 s of each round's end.
The first runs reused no number, since a freed one goes to the back of the spare ones. The later ones have fewer numbers and smaller shards.

The checker is tried on a record that is doctored in 43 ways, ten of them new. It first caught 42. We took the miss, an absence, for one planted on a key that was deleted anyway.
With such keys left out, it caught that one in the record of the `-race` run, and 42 of the 43 that it had tried there. It missed a refused appeal that was applied,
which it had caught in the first record. We did not find out why.

## Findings

1. **The Go client refused new transactions as `id_too_old`,** without sending them. Retries under expired ids had made it take a quiet shard to be down.
   `TestAnExpiredIDHoldsBackNoOtherTransaction` failed before the fix. The checker's author wrote that fix, and no later run showed the bug.
2. **Archives stall if no sealer has an epoch's table of shards.** Copies of two sealers sealed six epochs, and their disks were destroyed before the third had fetched those tables.
   That is past the stated limits, and the sealers log it. But all three archives then stayed at that epoch for the five minutes that the run had left, in place of leaving a gap.
   By the code they go on when the hold ends, after an hour. That was not tried, and it has no fix or test. Later runs kept one copy's disk.
3. A side with two sealers and three of five nodes sealed nothing. A silent keeper had been dropped, so the side had two of four, as the manual allows. The checker now counts the keepers.
4. Two epochs of one shard were proven by only one node. Another had proven them until it was cut off and replaced, and the third had been restarting as they were sealed.
   R12 keeps only the last copy, so this rule of the checker asks more than the manual does. It was left as it is.
5. False demand alone brought no mirror. But by the planner's code, a reader who also overruns one holder can have all 128 mirrors made at once, on busy machines too.
   A large shard would otherwise be copied by one machine in 16 at a time. That can cost time. Five nodes cannot show how much.

## Not covered

Power cuts, so a missing fsync would not show. Wrong clocks and expiring credentials, so the registry's time in notices was run but not tested. Dishonest nodes, and so a real censor of a transaction.
Upgrades, restores, overload, full real disks, and archives' retention. The order of work on recovering nodes ran only with at most 100,000 records preloaded, where no node stays late for long.

## The tests that changed since 6aca0959

No test of a kill, a cut or a disk was made weaker. These others are.

| Test | How |
|---|---|
| The two scripts that stepped real sealers' clocks | They went with their bugs. Only unit tests of the node's and the sealer's halves replace them |
| `TestRoundsFollowTheLoad` | 2.8 s in place of 2.6, at one load |
| `TestAnOverloadedNodeTakesWhatItCanSealInTime` | 3 batches in place of 2.7 |
| `TestABusyPortWhoseRoundStallsGetsAnotherWorker` | No longer asserts that the watching ends |
| The tables of `sealer/offers` | Cannot tell ranks 1 to 8 apart |
| The three known bugs that were scripts | Same loads and limits, but no control runs. A proxy stands in for the slow link |

The simulation's `commit` renews an expired id, as its `put` does. `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` was replaced by a weaker test, and has been put back unchanged beside it.
`TestALargePartThatWaitsHoldsUpNoOtherTransaction` now demands a seal, though its dead shard refuses in place of being silent. The test of the loop exempts two more calls of the store.
