# Dense nodes on real machines

Three virtual machines of 8 cores each hold 96 full-size shards with 35 million records, and a fourth sends the load. The target is
48,000 writes a second at the release's cost with ample memory, in 256 MiB and 32 bytes a record: 1,328 MiB. The machines shared their
hosts with up to 50 others, so steal time reached 14% and a disk read took 1 to 3.5 ms under load. No run had a wrong answer that its checks found.

## What broke in the first pass

The store alone costs 41 us a write when nothing is cached ([the rivals](store-rivals.md)), so we expected the disk to be the limit.
Every collapse was instead a loop through memory: a node falls behind, holds more, collects more, and falls further behind.

| Run | What was seen | Cause | Change |
|---|---|---|---|
| 48,000/s, 1,328 MiB | 8,000/s sealed; half of the CPU time in the collector | The live heap sat at seven eighths of the limit, and each collection emptied the pools of scratch buffers | Caches give way at three quarters. Scratch is kept in free lists. Request ids leave memory after seconds |
| 48,000/s, 1,328 and 1,800 MiB | 20,000 to 38,000/s; primaries at 41, 0 and 55 | Placement moved primaries among equal, busy nodes. A new primary loads its keys and derives old terms | [Moves only to nodes with room](capacity.md) |
| 48,000/s with those moves turned off | 6,000 to 35,000/s | So the moves were not the only cause: a fifth of the CPU time derived terms | |
| 30,000/s, 1,800 MiB | One node never caught up, at 2.1 GB | It held 900 MB of messages for 200 MB of batches, since each batch kept its whole message alive | A batch is copied out, and its proofs dropped |
| 20,000/s, 1,328 MiB | Within the limits for 7 minutes, then 8,000/s | Combs pushed the window's versions out of the terms' budget, and each old read derived one | [Combs give way first](cheap-proofs.md), and versions may stretch the budget |
| 36,000/s, about 45 million records in 1,570 MiB | 20,000/s after 30 s | Keeping a quarter for garbage squeezed the pending rows too, so folds held commits up | Pending rows give way only when the node is really short |

The last was our own first change coming back. The fifth needs a full window to show, so a two-minute run passes it.

That pass ended at 2,600 writes for each CPU-second and 22,000 a second, with 56 KB read for each. Its 30-minute run failed in minute 16.

## What broke in the second

[A cold write was made cheaper](cold-writes.md), and three more runs collapsed, each after three to six level minutes. All went the same way.
A node lagged by two epochs, and so held 400 MB more: batches, their versions, and the terms of each. That was more than the collector's room.

| Link in the loop | Measured | Change |
|---|---|---|
| A squeeze lowered the limit on pending rows, and commits then stopped to fold | Half of the folding was done by commits, while terms grew to 180 MB | A squeeze moves only background folds, two at once if need be |
| Each unsealed batch kept its own copy of the terms that it changed | 400 KB a batch, and up to 32 for each shard | Only the last five do |
| At its limit the runtime collects without a pause | Eight times a second, and half of the CPU time | The limit follows the heap, a sixteenth above it |
| The node lost its primaries, and repairs began | Their read buffers took 244 MB | Scattered values are read 256 KiB at a time |

The changes landed together, so we do not know what each would do alone. No run has collapsed since. With a disk that was too slow, one
refused up to a tenth of the writes for four minutes and served the rest.

## Where it stands

Every node has 35 million records in 1,328 MiB, and reads are batched. Bytes are for each sealed write, over its three replicas, with the reads' share. Each
run has its own preload. About 100 other machines shared the hosts.

| The steady load | Offered/s | Sealed/s | For each CPU-second | Acknowledgement p99 | Read p99 | KB read / written |
|---|--:|--:|--:|--:|--:|--:|
| Three machines of 8 cores, 8 minutes, before the last changes to reads | 48,000 | 43,300 | 5,421 | 2.6 s | **42 ms** | 39 / 8.3 |
| Six machines of 4 cores, with 70 million records in all, 30 minutes, the same | 48,000 | 43,500 | Lost | 2.5 to 2.8 s | **24 to 35 ms** | 39 / 8.1 |
| Three machines of 8 cores, 30 minutes | 40,000 | 35,850 | 5,000 | 2.5 s, and **over 3 s in 9 minutes** | **21 to 39 ms** | 40 / 9.3 |

Ranges are by the minute. A tenth of what is offered is superseded within its batch. The first two runs refused nothing. The load machine of
the second run had 16 GB, and was killed in its closing comparison of the answers with the writes. So that run has only the checks of its proofs, and no CPU time.
Its nodes stayed under 1,235 MiB, 175 MB of file cache and 30 MB of WAL. Their disks stayed at 13.9 to 14.1 GB from the fifth minute on, and each wrote over 100 GB.

The third was offered 40,000 because its slowest disk gave 61,000 reads a second beforehand, and the others 71,000 and 116,000. Its first minute was cold,
with reads at 474 ms, and is left out of the ranges. Minutes 2 to 16 had acknowledgements at 2.5 s, reads at 21 to 26 ms and nothing refused. Then one host slowed:
it showed steal time, and its disk gave 46,600 reads a second afterwards. **Six of the last 14 minutes refused writes, 0.9% of the whole run's, so the run misses the limits.**
It recovered each time by itself, no read was refused, and roots were at most 2.1 s apart. Its nodes stayed under 1,248 MiB, 206 MB of file cache and 148 MB of WAL.
Their disks were level at 15.0 to 15.6 GB. That is 1.84 to 1.91 times the live keys and values, or 1.60 to 1.68 without the window's writes.
We stopped it during its closing comparison, which had run into swap. So it too has only the checks of its proofs, and its CPU time is from the processes' own counters, with their start.

The registry load at 48,000 a second, for two minutes on the same three machines in turns:

| | For each CPU-second | Acknowledgement p99, s | Read p99, ms | Refused | Resident and cached, GB | Disk, GB | KB read / written |
|---|--:|--:|--:|--:|--:|--:|--:|
| v0.1.0 with 20 GiB | 5,141, 4,618, 4,627 | 2.8, 2.8, 2.8 | 18, 16, 14 | None | 32 | 17.2 | 0.2 / 13 |
| Now, with 1,328 MiB | 4,960, 5,006, 5,142 | **4.8, 4.1**, 2.7 | **38, 35, 34** | **0.3%**, none, none | 1.46 | 14.0 | 38 / 8.4 |

**So a dense node now costs what v0.1.0 does with ample memory, 0.96 to 1.11 times its writes, in a twenty-second of the memory. The figure of 6,350,
which v0.1.0 did not reach on these machines either, is missed. So is 48,000 a second within the limits on three disks.**

## What bounds it

| Part, with a full window | us for each sealed write | Roofline |
|---|--:|--:|
| Applying, of which 18 is the kernel's | 62 | 30 |
| Curve work | 27 | |
| Reads, with their requests | 31 | |
| Folds | 13 | 7 |
| The collector | 8 | |
| The loop, the scheduler, signatures, commits and the network | 25 | |
| What the profiler does not see | 16 | |

That is 182 against the target's 157. Within Apply nothing but the kernel's reads is over 7, so what is left is many small things.

The rate is bound by the disk, with two thirds of the cores idle. At 48,000 a second a node that holds every shard makes 55,000 reads and moves 700 MB. At
[10 us a request and 0.4 a KB](cold-writes.md#the-roofline) that is 83% of these disks' time. Four reads in five are the one that each write must make. Reads of
proofs wait in the same queue, twice, and the network adds 3 to 7 ms and the client's gathering 4 to 8. With twice as many disks for the same cores the writes fit.

## What is next

| Gap | Measured |
|---|---|
| A fold copies values, which are two thirds of a table | 130 MB read and written a second. Kept apart, they would make a range a hundred reads |
| A sorted load in many streams rewrites the same tables | In 1,328 MiB a preload takes 250 to 280 s and writes 63 GB, and in 4 GiB 100 s. A fold could cut a table where its pending rows end |
| A start is cold | Read p99 is 300 to 470 ms for half a minute, while primaries make their terms |

[Restarts and wipes](catching-up.md) have their own entry.
