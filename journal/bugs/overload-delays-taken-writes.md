# A write that an overloaded node has taken can wait 3.7 s for its answer, where it once waited 3
State: open
Kind: broken promise
Found by: reading the history of the tests

**How it shows.** `TestAnOverloadedNodeTakesWhatItCanSealInTime` had been eased to 4 s. As it was, it fails in the model of a node, with 3.66 s.

**Cause.** The node once refused what it could not seal in time, and used 70% of its cores. Now senders wait, and the window holds 55% of an epoch's work to keep the cores busy. A light publisher's write waits behind that too.

**What was tried.** A window of 30% passes the test, and 35% does not. But real writes take longer to reach a backup and be refunded than the model's, so it starves the cores.
Four nodes shared 16 cores, on a host with other tenants. The two windows took turns, 20 s at each rate:

| Window | Sealed a second, offered 50,000 | Offered 75,000 | Median acknowledgement at 75,000, s |
|---|---|---|---|
| 55% | 43,100, 43,800, 38,200 | 43,000, 45,500, 37,700 | 4.6, 4.4, 4.9 |
| 30% | 31,300, 26,600, 35,100 | 32,800, 28,600, 32,000 | 5.0, never, 5.3 |

That is a quarter fewer writes and slower answers, so it was undone.

**Fix.** A busy node with several publishers narrows its window before each seal, to what it can still finish. That moves the wait to the senders, but only
to the heavy ones, since a light one is always within its share. A publisher who is alone keeps the wide window, and can still wait 3.7 s behind its own writes.
[backfills.md](../backfills.md) has the figures.

**The narrow window for a lone publisher too.** Four nodes shared two cores, and were offered 110,000 writes a second for 20 s. The builds took turns.

| Window | Sealed a second | Over 3 s since the node took them | Over 3 s since the publisher wrote them |
|---|---|---|---|
| Wide | 85,200, 89,600 | 5.3%, 4.0% | 45%, 18% |
| Narrow | 76,700, 84,100 | 0.3%, 0.9% | 55%, 45% |

The wait only moves to the publisher, who then waits longer in all. So that was not kept.

**With [a seal each second](../seal-schedule.md),** the narrowing is gone, and every publisher has the wide window. In the model, that test passes within 3 s with it, where it took 3.66.
Kept history at 20,000 a second had a p99 of 1.9 s, from 3.4.

**What is left.** At a steady speed the model answers every taken write within 3 s. A real node's speed is not steady, and its window is always full, so any slow half second makes some writes miss one more seal.
Three nodes on one core were offered 45,000 writes a second for 12 s, three times, and timed each write from its message to its answer. They sealed 18,000 to 32,000.

| | Over 3 s, % | The slowest, s |
|---|---|---|
| A batch for each shard in every round | 2.6, 0.8, 4.5 | 3.8, 3.7, 5.7 |
| With [fewer batches](../fewer-batches.md), at the same time on the next core | 1.2, 1.2, 4.8 | 3.7, 3.5, 5.4 |

An earlier pair, in turns on two cores, had 0.2% and 2.7%. Only a window that leaves the cores idle would end it, and the tables above show that publishers then wait longer in all.

**A light publisher beside a heavy one** waited as long. On 24 dense nodes at three times the peak, 10 to 30% of its writes were late, and 2 to 6% once the reads were kept to their share.
The window goes by the node's own jobs, but its backups are full too, so it held well over a second's writes. While both kinds of sender write, it now narrows until about one byte in ten takes over 0.6 s from its batch's close to its refund.
`TestALightSenderDoesNotWaitBehindAWindowOfAHeavyOnesWrites` shows that. Three nodes shared two cores of a busy machine, and these are all the runs that nothing else disturbed.

| | The light publisher's p99, s | Sealed a second |
|---|---|---|
| The wide window | 2.76, 3.17 | 12,200, 18,200 |
| Narrowed | 2.84, 2.90, 3.05, 2.79, 2.84 | 15,800, 25,400, 19,100, 21,600, 20,200 |

With eight nodes on those cores, the p99 was 3.54 twice with the wide window. Narrowed it was 3.11 and 2.99, and 3.54 in a run in which every shard had got caches. The machine's noise hides what that costs the heavy publisher.
[On cores of their own](../refusing-reads.md#on-cores-of-their-own) the p99 of each 5 s was 2.7 to 3.8 s, so this is not whole either.

Test: `TestKnownAnOverloadedNodeThatSlowsDownAnswersInTime` shows it in the model, every time.

At [the full size](../production-runs.md#the-full-size), with about three times the load that was in time, two thirds of the writes that were sealed were late, the slowest after 37 s. Publishers whose keys lay on few nodes lost most of their writes.
