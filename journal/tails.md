# Keeping the limits on full cores

## The problem

Reads broke their 25 ms with 40 to 75% of the cores in use, so the peak rate was set by tails and not by cost. `scripts/peak.sh` finds that rate.
We took execution traces of a node, and added up what its slow reads had waited for. Unless it says otherwise, a figure below is one run of 12 to 20 s
with three nodes and five sealers on two or three cores. That machine's speed swung twofold, so small differences mean nothing.

## Readers were paced when nothing was wrong

Readers were held to a third of their rate, or 2,000 a second for each core, once the window was nearly full and a few reads had queued for turns. Any busy node
shows both signs, and any pace below an open load's rate makes every read late. We found this by reading the code, and did not time the change alone.

| How to tell a flood | |
|---|---|
| Time each turn by the clock | That measures the wait for a core, and leaves HTTP out |
| Sample the CPU time of turns | It leaves HTTP out too, and ties a read to its thread |
| The share of a core that a job gets while it runs | Three nodes that share cores all look starved in the main round |
| **The jobs' share of the process's CPU time** | Jobs have threads of their own, so this costs one system call a job |

Only the last was built. Readers are paced if writers wait, the cores are full, and the jobs get under a quarter of the CPU time.

## Reads waited for a thread

At 79% busy, 96% of the slow reads' time went by in Go's run queue. A one-core node had three threads. A job, a fold and a commit or the loop could hold them all.

| At 15,000 writes a second | Cores busy, % | Read p99, ms |
|---|--:|--:|
| As it was | 80 | 21 |
| Commits and checks of signatures yield | 82 | 16 |
| Eight threads alone | 98 | 69 |
| Both | 94 | 49 |
| Both, and nice 12 in place of 5 | 86, 82 | 10, 24 |
| Both, and nice 19 | 88 | 25 |
| Both, and the kernel's idle class | 78 | 13 |
| Both, and a timer slack of 50 us | 80 | 9 |
| Yielding, and sixteen threads | 91 | 14 |

A deeper nice value has a price. The collector must stop every thread, and at nice 12 it once waited 102 ms for one that was not being run. We took nice 7, with
slices of 1 ms, and six threads for one core or nine for two. Those are a judgement, not an optimum. A quiet one-core node still drops to one thread between jobs.
A busy one no longer does, since each change stopped it for up to 17 ms. Less timer slack gained nothing when we tried it again.

## Reads waited for the slowest node

We had expected the collector to come next. It was the seal. A client that has been shown a root asks every node for that epoch, so its reads wait for the last node to publish it.
With 256 shards at 85% busy, that took about 100 ms from the notice: a third on the loop, which retired the cuts, and the rest in checking openings and terms.

The epoch is now checked while the loop retires its cuts. A busy primary checks its own terms just before the seal, for one more pairing in each 64 shards.
Publishing then took about 40 ms, and the gap between the first node and the last fell from about 55 ms to 30. What is left is that the sealers send their notices at different times.

We also built a head start: a new root reached its followers up to 100 ms late, so that all nodes would have it by then. These are the shares of reads over 25 ms on a quieter
machine, with six cores and 512 shards. The cores in use are in brackets, in percent. The second and third rows ran side by side, as did the first and fourth.

| | Late reads, % |
|---|---|
| Without either | 3.4 (86), 1.7 (83), 1.5 (85) |
| **Publishing sooner** | 1.4 (85), 1.7 (77), 1.3 (80) |
| That, and the head start | 1.8 (86), 1.1 (76), 0.9 (74) |
| Both, and `GOGC=300` | 4.0 (90), 3.8 (88), 2.0 (88) |

The head start shows no clear gain and delays every root, so it is only `research/tails/head-start.patch`. It may pay among hundreds of nodes, which we did not try.
Fewer collections gained nothing. **The limit is 1%, so these runs miss the target of 85%.**

## Sealers crowded out reads

Five sealers each open the top levels on several threads at every seal, at the readers' priority. Their extra threads now yield. In turns on three cores, read p99 was
12 and 15 ms with that, at 45 and 59% busy, and 49 and 23 ms without, at 58 and 62%. Roots came no later. This came after the six-core runs, and was not timed there.

## One lock held up a whole port

Reads still missed from 75 to 85% busy, in stalls of 40 to 110 ms on one node at a time. We had suspected folds. We logged every slow read with its time, beside execution
traces and the kernel's scheduler events. Three two-core nodes with 336 shards and five sealers shared four cores, at 48,000 to 50,000 writes a second.

No thread of the usual priority waited over 16 ms for a core. Yielding ones waited up to 62 ms, at just the times of the stalls. They held a shard's cached pages or a stripe of
cached values, and the port's one worker waited for that lock with every other read behind it. A hasty lookup is now put off instead, a reader skips the cache
of values if it is locked, and a busy port starts another worker when none has begun a round for 4 ms. The last also covers the collector and the first touch of memory.

The variants took turns in one run, an epoch at a time, for eight epochs each. The limit allows 210 reads over 25 ms in an epoch.

| Reads in an epoch | Over 8 ms | Over 15 ms | Over 25 ms | The same in the three worst epochs |
|---|--:|--:|--:|---|
| As it was | 1,091 | 407 | 204 | 236, 607, 712 |
| No waiting for those locks | 1,082 | 389 | 139 | 125, 201, 677 |
| **That, and another worker** | 778 | 227 | 55 | 81, 94, 98 |

## Nodes collected in step

Nodes with equal loads fill their heaps together, so all three collected after the same seal, beside its commit. The runtime marks on every idle thread, which made 27
threads of the usual priority on four cores. One node then took 94 ms to stop its yielding threads. In the last 30 s of one run, those four epochs had 420, 390, 1,340 and 2,540 late reads, and no other had over 150.
A collection now begins 0.15 to 0.75 s after the seal, at random. All rows above have that, and it was not timed in turns.

A small heap was collected every second epoch, too often to be timed, and so in main rounds too. It now grows until it holds 3.2 epochs of garbage, to at most three times its live size.
We first took five epochs and four times. The first touch of that memory then took up to a third of the cores for a second at a time, on this virtual machine.

On a core of its own a node's collection does no harm. With one forced in every epoch, at 40% busy, one read of 12,000 took over 25 ms.

## A stall spread to the backups

Clients send a few reads to a backup when the primary is silent. Each made the backup check a copy of terms with a pairing, on its port's worker, which stalled that port too. Such reads are now put off.
A one-core node also had no right to another worker. With a collection forced on every other epoch, three one-core nodes at 86% busy had these late reads, in five epochs each. The machine was very uneven.

| | |
|---|---|
| Without either | 326, 339, 921, 1,153, 3,050 |
| **More workers after a stall** | 0, 1, 7, 97, 1,598 |
| **No pairing on the worker** | 0, 0, 0, 0, 305 |
| Half of the runtime's threads while it collects | 0, 0, 0, 88, 7,099 |

## Other priorities for the jobs

We changed the yielding threads' class from outside, an epoch at a time. The first run was before all of the above, and the second lacked only the last change.

| Reads over 8 / 25 ms in an epoch | First run, 11 epochs each | Second run, 7 or 8 |
|---|--:|--:|
| Nice 0, with slices of 3 ms | 7,307 / 3,779 | |
| Nice 3 | 2,937 / 839 | |
| **Nice 7** | 2,459 / 425 | 1,291 / 506 |
| Nice 12 | | 994 / 221 |
| Nice 19 | | 1,454 / 450 |
| The kernel's idle class | 679 / 170 | 455 / 19 |

The idle class is clearly best, probably because the kernel wakes a thread on a core that runs only such work. We did not take it. Beside any busy process such a thread gets 0.3% of
a core, it cannot be raised again without a privilege, and a collection would stop the whole node until it had run.

Turns of one epoch are weak evidence for late reads, which come in bursts. Two variants that were by mistake the same had 1,388 and 356 an epoch, though with a load generator that was short of cores.

## The peak after all this

`scripts/peak.sh six-core` ran f656d8c5 in turns with b9282241, scaled to fewer cores, for 16 s at each rate. That build also has the other speed work of its time.

| Server and load cores | Sealed a second within the limits: release | New | Cores in use, % | Read p99 there, ms |
|---|--:|--:|--:|--:|
| 4 and 3, with `--cores 2` | 50,670 | 60,582 | 76 | 23 |
| | 35,410 | 42,359 | 65 | 12 |
| | 29,608 | 42,374 | 60 | 9 |
| 3 and 4 | It missed at 14,440 and 17,263 | 42,227 | 77 | 7 |
| | It missed at 14,425 and 17,245 | 50,482, after a miss at 42,230 | 88 | 10 |

**That is 1.2, 1.2 and 1.4 times the release, where 2 was wanted.** For each CPU-second at 42,400 a second, it is 1.49 and 1.37 times. Neither layout stands in well for six cores. In a later run of the first, most late reads came while the load
generator was itself behind. In the second each node computes on one core, where the release's reads took 29 to 42 ms even at half load. There acknowledgements now break with the reads or before them.

Offered a fifth to a half more than the peak, the nodes sealed more than at the peak, in all three runs that went so far. Those rates count up to 3 s after the load, and may be a sixth too high. But on one-core nodes the jobs' share of the CPU then falls under a quarter at times,
so the readers count as a flood and wait for seconds. [That was mended later](peak.md#three-causes).

## What is left

- After a load without reads, a primary has dropped the terms of its leaves, and its first readers make them again. That was half of the reads' time for 3 s.
  With an overload on top, the first 2 s had a read p99 of 0.5 to 1.9 s.
- [Fewer batches](late-batches.md) have a page of their own.
