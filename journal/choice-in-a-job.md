# The leader's choice of transactions, in a job

## The problem

At the full size, two-core sealers [sealed 3,600 of 10,000 transactions a second](bugs/leader-sheds-transactions.md). The leader shed the rest, since its limit of 10,240 waiting parts a core was all that its loop had time for.

`BenchmarkTransactions` runs five sealers in one process, with 8,192 changing shards and 246 stand-in nodes. In each epoch some of its 82 primaries are late, so their partners' offers must be subtracted.
With two late, the leader's loop took 530 ms of CPU an epoch. Subtractions were 143, their units' checks 44, the choice itself 44, and finding each shard's list 37. Its jobs took 365 ms, and decoding 132.

**The floor** is the curve. On this machine, which has IFMA, a report takes about 10 us to check, and a dropped offer about 45 us with its unit's check. Two reports for each shard are 165 ms an epoch, however many transactions there are.
If a fifth of 10,000 are dropped, 5,500 offers are subtracted, which takes two cores 125 ms. A seal must wait for that.

## What was built

| Change | What it gained |
|---|---|
| **The choice, the units' checks and the subtractions run in a job,** on all cores. Grants and registrations wait for the seal meanwhile, as they did while the loop was blocked | 230 ms an epoch leave the loop |
| **Units stay encoded.** A home tests their points, since an older leader would drop the link for a bad one. The leader decodes only those that it subtracts | 132 ms of decoding became 109, in one pair of profiles |
| Lists and records are kept by shard number, and a list's outcome is made once, in its check | Not timed alone |
| **A round of checks counts reports, and not offers.** It has the cuts and the offers together, and is split among the cores only while a seal waits | See below |
| The calls allocate in blocks, and sort numbers | Not timed alone |
| The limit is 65,536 parts a core, and a quarter of the memory | [Nothing is shed](shedding.md#under-real-overload) at 25,000 a second |

No message and no entry has changed. A cluster with sealers and nodes of both this program and 17d23150 sealed all of 3,000 keys a second, under a leader of each.

**The job alone made it worse.** It took 54% of the offers where 78% had been taken, though with a different number of late primaries and on busier cores. The profile showed why: a round of checks stopped at 8,192 offers a core, a limit from when each offer had its own report.
After one late seal the offers came together, and the leader left out what it had no room for. A list takes 12 us to check, and the 15 partners of its five offers take 700 us to subtract. So the next seal was later still.

## Results

These are three runs in turns of eight epochs each, with `GOGC=300`. All five sealers shared four cores of a busy machine, so the times are longer than on two cores each. The stand-ins do not obey the shedding.

| 10,000 a second | Proposed, ms after it was due | The loop's longest event, ms | The loop, ms an epoch | Offers taken | Told to shed |
|---|--:|--:|--:|--:|--:|
| One late primary, before | 204, 163, 218 | 265, 234, 341 | 642, 528, 604 | 94, 94, 92% | 59% |
| After | 119, 120, 129 | 108, 86, 141 | 383, 307, 383 | 85, 94, 87% | None |
| Five late, before | 414, 368, 398 | 489, 454, 498 | 636, 624, 720 | 56, 57, 59% | 59% |
| After | 281, 277, 254 | 133, 160, 134 | 381, 442, 369 | 70, 67, 76% | None |
| 25,000, none late, after, one run | 147 | 166 | 415 | 86% | None |

At most 94% can be taken with one late, and about 77% with five. In two runs with one late, fewer were taken than before, and 3% of the cuts missed their seal. Each had an epoch whose notices took 750 ms, which leaves the stand-ins little time. We did not find out why those were slow.

**Real processes ran once,** with `scripts/leader.sh` on 32 cores without IFMA: 8,192 shards, five sealers of two cores, 17 nodes of one, and 18,000 plain writes a second.

| 10,000 a second | Transactions sealed a second | Late plain writes | The leader, of one core |
|---|--:|--:|--:|
| d1e90294 | 1,200 | 0.2% | 110% |
| After | 2,300 | 1.2% | 86% |

That run cannot show the target. The leader shed nothing, had up to 14,748 transactions offered in an epoch, and proposed 73 ms late in the median and 203 at worst. But up to 12 of the 17 nodes were late with a round.
A part cost them about 280 us, so 40,000 would need 11 cores' time within half an epoch.

## What stands in the way

On 24 dense nodes, a tenth to a half of an epoch's transactions were dropped, since a few nodes were late. At 10,000 a second that would hold each seal up for 60 to 300 ms.

| Option | Why it was not built |
|---|---|
| Subtract ahead of the seal | A tenth of the nodes attest in its last 70 ms, so a third of the transactions still look incomplete then |
| Wait for late offers, for as long as subtracting their partners would take | It may save most of them, but doubles the worst delay, and R3 has a seal wait for no shard. It needs a run of the full size |
| Weights of 62 bits, as nodes use | It would halve the checks, and weaken them |
| Keep the leader from decoding its own staged cuts | It saves 30 ms of the loop, none of it while a seal waits, and the leader would apply other values than its followers |
