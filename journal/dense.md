# Dense nodes on real machines

Three virtual machines of 8 cores each hold 96 full-size shards with 35 million records, and a fourth sends the load. The target is
48,000 writes a second at the release's cost with ample memory, in 256 MiB and 32 bytes a record: 1,328 MiB. The machines shared their
hosts with up to 50 others, so steal time reached 14% and a disk read took 1 to 3.5 ms under load. No run had a wrong answer.

## What broke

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

## Where it stands

Three registries were preloaded, at 165,000 to 190,000 records a second with ample memory (v0.1.0: 238,000), and then reused, so they
grew past 35 million. Each row is one run. Bytes are for each sealed write, over its three replicas, with the reads' share.

| Run | Records, millions | Budget, MiB | Offered/s | Sealed/s | For each CPU-second | Acknowledgement p99 | Read p99 | KB read / written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| v0.1.0, 2 minutes | 35-39 | 20,480 | 48,000 | 43,600 | 4,276 | 2.7 s | 15 ms | 1.4 / 18.8 |
| The same machines, just upgraded | 39-43 | 20,480 | 48,000 | 43,500 | 5,600 | 3.0 s | **652 ms** | 5.0 / 2.0 |
| 3 minutes, overloaded | About 48 | 1,750 | 36,000 | 28,500 | 2,708 | **14% of writes refused** | **86 ms** | 54 / 7.3 |
| 17 minutes, as many deletes as inserts | 51 | 1,750 | 24,000 | 22,000 | 2,609 | 2.8 s | **25.4 ms** | 56 / 9.4 |
| 30 minutes, the same load, before the last change above | About 41 | 1,328 | 20,000 | 15,700 | 1,492 | **15% of writes refused** | **6.6 s** | 60 / 16 |

The 17-minute run had 31 bytes for each record beyond 256 MiB, and was level: by the minute, read p99 was 18 to 35 ms, and nothing was refused. A node had
at most 1,719 MB resident and 207 MB of file cache, most of it its opening key, so the cache did not hold the data. Its WAL stayed under 120 MB. Its disk
rose from 18.6 to 19.5 GB and stayed there, which is 1.64 times the live keys and values, the window's history included. It wrote 68 GB, four
times its store. The slow reads after the upgrade all came in the first 50 s, while primaries moved.

The 30-minute run failed. It met the limits in 13 of its first 16 minutes, and then one node fell behind for good. That node held 200 MB of
batches and 245 MB of their decoded writes, which no limit counts, and spent four fifths of its CPU time collecting and allocating. The other two, with 48 primaries each, could not carry the load.
It had grown to 26 bytes a record, because an earlier round had already deleted some of its keys. There was no time to repeat it on the last code.

**So the target is missed: dense nodes hold half of the rate, at 2,600 writes for each CPU-second and not 6,350.** v0.1.0 got 420 with five times
the memory for each record (from the design study).

## Restarts

| With a cold cache, until every shard serves | Seconds |
|---|--:|
| One node of 36 million records, just after a run | 19.5 |
| One of 42 million in 1,328 MiB, under 20,000 writes a second | 120 |
| The same once each repair had a job of its own | 80 |
| The same after a wipe | 244, after 110 in which every attempt failed |

Loading takes 12 to 20 s. But nobody keeps the batches that a node misses meanwhile, so about half of its shards need a repair, which
reads the whole shard. Up to 32 repairs had shared one job, and so one core. During the wipe and the second restart the two other nodes missed the
limits, and refused up to 70% of the operations. We did not find out why the first attempts after the wipe failed. They
ended with a restart of that machine's processes on the newer code, and the other nodes were overloaded throughout.

## What is next

| Gap | Measured |
|---|---|
| A write reads a whole head, and the round's reads come in one burst | 18 KB for each replica's write, reads' share included; reading pages is a quarter of the CPU time, and jobs wait for the disk |
| What a node holds for its pages, not its records | With a full window: terms 200 to 290 MB, opening keys 130 to 160, old page lists 100 to 150 |
| A lagging node's decoded writes | 245 MB that no limit counts |
| A returning node repairs whole shards for a few missed batches | 47 of 96 |
