# Keeping acknowledgements in time on full cores

This follows [tails.md](tails.md) and [late-batches.md](late-batches.md).

## The problem

On six cores, acknowledgements broke their 3 s while a fifth of the CPU time was unused. We logged each node's queues, window and CPU time ten times a second, and each late read with its time.

**The floor.** A write is in time if the seal that takes it comes within 2.9 s. So a seal must take all that came up to 0.9 s before it, and only two of the three replicas need have computed that. The third's work, about a
quarter of the jobs, can wait. Nothing in the protocol therefore needs an idle core, as long as the idle time that there is comes where late work can use it.

We had expected a lock or a goroutine that saturates, and found none. At 60,000 writes a second a node's loop took a tenth of a core. The notice came 15 to 60 ms after the seal, and the answers left 30 to 60 ms later.
The load generator's busiest goroutines take 2 and 4 us a write.

## Three causes

**The idle time came after the seal.** A node that was half busy rested for 0.7 s, and then kept the cores full until 0.1 s before the next seal. Only from 60% did it use the longest lead. The first epoch with a fold
or a collection was a quarter dearer than the last, and a fifth of its batches missed. The lead now grows with the load from 30% on, and is longest from about 45%.

**The window closed on senders.** In one run 1.8% of the writes were late, though only 2 of 2,700 batches had missed a seal. The window grows by three quarters of what has lately been finished, and that sum is lowest just when the early
round begins, with 1.1 s of writes waiting. A collection on a backup then held refunds up for 0.3 s, and the writes of that time waited in the client until the main round was over. What is finished within 0.5 s
now adds 110%. A slow link's refunds take longer than that, so it finds its limit as before.

**Readers counted as a flood.** The jobs' share of the CPU time falls under a quarter in every rest. Once the cores were full as well, readers were held to a third, and 67% of them were late, on two-core nodes too.
Reads must now also outnumber the writes that the node computes. With that, three cores that were offered a tenth more than they could take had a read p99 of 21 ms.

The third replica's work now also waits through the main round, for up to 2 s in place of 1.2. That was not timed alone.

## Results

Each of the first two changes was tried alone only in the model, where a node at 55% load loses its cores for 0.25 s, at one of ten times in an epoch.

| | Times that missed a seal | Times that held senders back |
|---|--:|--:|
| Without the longer lead | 6 | 0 |
| Without the wider window | 0 | 3 |
| **With both** | 0 | 0 |

These ran in turns on six cores of a quiet machine without AVX-512 IFMA, with 320 shards, a million records and 12 s at each rate. The builds differ only in the lead, the window and the third replica's wait.
Each cell has the acknowledgements' p99 in seconds, and the cores in use. That share includes the work after the load's end, which in so short a run adds about a tenth.

| Sealed a second | 48,700 | 60,600 | 75,800 |
|---|---|---|---|
| Before | 2.70, 82% | **3.75**, 102% | |
| | 2.62, 76% | 2.76, 96% | **3.87**, 106% |
| | 2.55, 68% | 2.73, 86% | 2.76, 98% |
| Now | 2.76, 75% | 2.76, 92% | 2.76, 101% |
| | 2.76, 68% | 2.76, 85% | 2.76, 97% |
| | 2.79, 72% | 2.79, 79% | 2.76, 92% |

The new build kept every limit in all nine, with a read p99 of at most 13 ms. But the machine was slower in the old build's first two runs, so the gain in the peak is not proven by this.
**On three shared cores with the files in memory there was none.** Both builds kept the limits at 41,200 a second in three runs each, at 80 to 89%. At 45,500, which took 93 to 101%, the old one kept them once and the new one never.
So the slack helps against a passing delay, and full cores stay full.

**The price** is that a node from 45 to 60% load answers 0.25 s later than it did: p99 is 2.79 s where it was 2.5. A far client has that much less to spare.

## What ends the limits now

In a ramp on three cores, batches first missed in epochs in which the nodes alone took 93% of the CPU time. That point comes sooner once shards split and fold: a write then cost 65 us where it had cost 58.
A tenth of that was the first touch of memory, as caches and tables grew on a virtual machine.

| Us of a write's 66 | | Not built, with our estimate |
|---|--:|---|
| The loop, parsing and hashing | 5.6 | Nothing in it is over 0.4 |
| Transport and the publishers' port | 5.4 | The kernel has 2.4, and the cipher 0.5 |
| The sealers, who are in the other rows too | 2.4 | Fewer reports in an early round: 0.3 |
| The scheduler | 2.2 | |
| The collector | 2.1 | A forced collection gives way 20,000 times as it sweeps: 0.2 |
| The WAL | 1.2 | An fsync each 0.1 s in an early round, in place of 60 a second: 0.5 |

## A crowd

A thousand publishers had three troubles of their own.

| Found | Changed |
|---|---|
| After each seal 6,000 frames, and the 1,000 requests for the root that they bring, filled the cores for 0.2 s. Most late reads fell there | A node with over 64 streams spreads its answers over up to 0.4 s, but its oldest write takes at most 2.9 s. A publisher's place comes from its name, so all nodes answer it together |
| A publisher's level came from the sum of all their peaks. Those come by chance, so the sum can fill a window that is half used | For light publishers, the level allows for what they held at once |
| A busy node narrowed its window before each seal, which protects light publishers from heavy ones. With no heavy one it only held everybody back, at 87% of the cores | It does so only if some publisher has had 16 KB under way. A backfill by so many publishers that none gets that much is no longer told from a crowd |

With the first alone, late reads fell from 4.1 to 2.3% in one pair of runs, at 8,000 writes a second on three cores. The other two were not timed alone.

With all three, 1,000 publishers sent 20,000 writes a second for 30 s to six nodes with 384 shards, on 14 cores without AVX-512 IFMA. The runs took turns.

| | Read p99, ms | Acknowledgement p99, s | Cores busy, % |
|---|---|---|---|
| Without them | **59, 35, 41** | 2.52, 2.47, 2.50 | 46, 39, 37 |
| With them | 7, 5, 5 | 2.65, 2.62, 2.65 | 47, 38, 43 |

So the crowd now keeps every limit there. On ten cores, 75% busy, it had missed in all three runs with only the first change: 7 to 8% of the acknowledgements were late. Its shards were about to split, and we did not try that again.
In one local run a node's log waited 0.4 s for a core, which counts as a slow disk. Interim seals followed, which cost a crowd as much as regular ones, and it took 18 s to recover.

## Small nodes

Their profile is still [flat](fixed-costs.md#one-beat-for-all-chores), and nothing here was changed for them. With the other speed work they sealed 4,455, 4,554 and 4,733 writes for each CPU-second,
in turns with 3,268, 3,400 and 3,520 for b9282241. That is 1.36, 1.34 and 1.34 times.

## A backfill

A light publisher still missed its 3 s in a third of the runs beside a backfill. In the epoch that we traced, a commit took 1.3 s in place of 0.4, and the jobs went at little over half of their last speed.
The node had by then taken a second's work by the old speed. Two publishers offered 400,000 or 500,000 inserts a second to three shared cores, for 14 or 20 s. Only the second and third rows ran in turns.

| | The light publisher's p99, s | Thousands sealed a second |
|---|---|---|
| The window narrows by 0.5 s of work a second | 2.90, **3.20**, 2.81 | 104, 140, 119 |
| The same | 2.96, **4.07**, 2.73 | 111, 122, 160 |
| It also narrows as soon as more comes than the cores can do | 2.81, **3.05**, **3.87** | 125, 122, 113 |
| **That, and by 0.25 s** | 2.76, 2.73, 2.87 | 125, 116, 125 |

Its reads had a p99 of 7 to 10 ms throughout. With the last, batches missed only in a backfill's first three epochs. Three runs are weak evidence, and in the model it costs 3.0 batches an epoch in place of under 2.7.
