# What a read of the registry mix costs under writes

This follows [cheap-proofs.md](cheap-proofs.md). Figures are from AMD EPYC virtual machines on shared hosts, whose cores ran up to 1.7 times
slower than a quiet one. Only figures taken in turns can be compared.

## The problem

Reads took a third of a plain write's CPU time. We scaled the plain shape down to three nodes on four cores: 192 shards of about 220 slots, each with 128 writes
and 32 reads an epoch, and 1,000 reads a second for each node. Taking the reads away saved 121 us for each, and `perf` placed 102 of those on the requests' goroutines.

**The same proofs cost 22 us when they ran back to back** on a quiet core, with no HTTP and no disk (`BenchmarkRegistryMix`). So the algorithm was a fifth of the cost.
A node sleeps or computes batches between two requests, and each request then finds its code and data in no cache. Such a profile is flat: no line of Go in it has 2 us.

## The roofline

| For a read | us on a quiet core |
|---|--:|
| The stencil: two rows for the slot, and two for its family in half of the reads, at 1.6 us a row in full lanes | 4.8 |
| An inversion and the affine points, shared by 16 reads | 0.8 |
| Hashing a page of 55 cells, and a value | 1.2 |
| 200 cache lines of terms and page, fetched side by side | 2 |
| Ranges: two values and three cells for each read of the mix | 1.5 |
| A sixteenth of a request's two system calls and wake-up | 3 |
| **In all** | **13** |

These are counts, but for the stencil's rate. A read that comes alone pays a whole pass of the stencil, 13 us, and a whole request.

## Changes

Two runs on the same cores, in which the writes' curve work took 98 and 99 us for each read. The second has the first five changes below, the last, and the
server's shortcut for short requests.

| us a read | Before | After |
|---|--:|--:|
| HTTP, with its system calls | 31.4 | 19.2 |
| The stencil | 12.6 | 11.3 |
| The rest of an opening, and its cache | 12.3 | 9.3 |
| The key's page, cell and value | 12.9 | 14.1 |
| Loading pages for later readers | 3.5 | 0.8 |
| The disk | 8.3 | 3.9 |
| Ranges, without their openings and the disk | 8.1 | 7.4 |
| Finding cuts, and old versions | 4.4 | 3.2 |
| Leaves for old epochs, backups and new primaries | 3.5 | 5.5 |
| Finding slots, and encoding | 5.6 | 6.0 |
| **On the requests' goroutines** | **102** | **80** |
| Caching the values of writes | 10.0 | 4.3 |

In the second run 26 primaries had moved during the preload. A new primary has no values cached, which explains the disk, and no leaves.

1. **Old epochs travel with the latest.** They had requests of their own, with 2.6 reads each, and waited 16 ms for them. That wait was why their p99 had become worse than
   v0.1.0's. Now a batch of latest reads takes them along. Its `at_hand` flag has the node refuse one that needs a sealer or a derivation, which then goes alone.
   Their p99 fell from 22 to 14 ms, and is now that of the other reads.
2. **A small gathering waits 8 ms.** With the first change, requests fell from 0.24 a read, by count, to 0.12. At 2,000 reads a second for each node, extending gatherings of under 16 reads,
   not 8, took the requests' goroutines from 79, 76 and 74 us to 66, 65 and 71, in turns. It costs the median read 1 to 2 ms.
   A node whose replies take over 5 ms gets no second wait, since it put a dense node's p99 at 26 to 30 ms.
3. **The value cache loses nothing.** Its index had four places for each set of hashes, and so lost one value in fifteen, by count: enough to send nearly every range to the disk.
   It also grew by copying, and the page faults took 7 to 20 us for each read. It is now chunks that are only appended to.
4. **A stray read earns a backup little history.** One hedged read had made a replica keep steps, replaced records and values for 1,024 batches. After five minutes a node held 105 MB of
   steps, where its primaries needed about 40. A read now pays for 32 writes.
5. **A cool shard's page is loaded by its seventh reader,** not its second. Loading costs about as much as six readers' own cells, and most slots that are read twice in an epoch are not read again.
6. **An index of our own.** A search of a Go map follows four pointers, and took 0.9 us, or 90 for a range. A table with linear probing takes 0.35. Caching writes' values fell from 4.3 to 2.2 us.
7. **Rows of like reach share a pass,** since a pass pays for its longest row: 7 to 8% of the stencil, alternating in one process. Without lanes, mixed additions save 3%.
8. **A batch's versions of terms are fetched side by side:** 0.4 to 0.6 us, alternating in one process.
9. **Old top openings stay uncompressed** where the window has room. Their square roots had taken 0.5 to 2.2 us.

### The tail

We traced a node that was about 90% busy, and added up where its slowest 3% of requests spent their time. A fifth went to waiting for the value cache's locks, and as much again to waking from such waits.
The holder was a commit that had allocated a chunk, and half of those requests met a collection. Readers of values now take no lock, and those waits are gone from the trace. Read p99
was 72 ms before and 19 after, but the second run had a lower rate on a faster machine.

**The longer gathering broke the limit with a stalled node.** A hedge waits three times the usual latency, and that included the wait for company. With one node of six stopped for 80 ms in every 100:

| Read p99, ms, at 1,500 and 6,000 reads a second | |
|---|---|
| Gathering for 4 ms | 14, 12; 17, 20 |
| For 8 ms | **29**, 23; **26**, **28** |
| The same, timing a hedge from when its read leaves | 16, 21; 24.9, 19; 21, 22 |

## Full shards in little memory

| A dense node with 32 primaries, by arithmetic | Before | Now |
|---|--:|--:|
| The window's terms above the slots | 168 MB | 92 MB |
| Keys of a shard that it once led, or that a stray read needed | 0.5 to 1.8 MB each, for ever | Gone after 64 idle batches, when memory is short |

Terms were allowed to outgrow their share, and took the rest from the page cache. Now an old version that does not fit is first **packed**: its families' terms are compressed, and a reader takes the
32 square roots of one group. Only after that does it turn coarse, at a millisecond a read. Compressed points lose the curve as their checksum, so each group has a CRC.

We weighed the other uses of that memory by the CPU time that a kilobyte saves in one window: 1.5 ms for packed terms and for leaves, 0.09 for cached pages, and 0.02 for the terms that writes replace.
So the order in which they give way stays.

We ran three nodes on one core each, with 24 full shards and 8.8 million records in 525 MiB, which is 32 bytes a record beyond 256 MiB. They took 3,600 writes and 900 single reads a second for 333 s.
Read p99 was 9.2 ms, and 8.7 at old epochs. Every proof was verified, the oldest versions were packed, and none was derived. With 860 MiB p99 was 10.7 ms. **That is under a quarter of a full-size machine's records.**
Machines of 39 million records that also mirrored a hot shard were 90% busy, and had a p99 of 50 to 90 ms on an earlier commit. They derived terms up to twice a second, and we did not find out why.

## The result

`SHARDS=192 CORES=2 SERVER_CORES=0-3 LOAD_CORES=4-7 scripts/read-cost.sh PROGRAM` on one machine of 8 cores, in turns with v0.1.0. A cost is that of serving, scheduling and collecting, in us a read.
In brackets is the difference in all CPU time, which also holds every change in the machine's speed between two phases.

| | Batched | v0.1.0 | Ratio | Single | v0.1.0 | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Before these changes, `88a25dd` | 106 (102) | | | 188 (208) | | |
| `f1ab6f3` | 63 (54) | 266 (310) | 0.24 | 158 (168) | 223 (281) | 0.71 |
| | 89 (81) | 201 (228) | **0.44** | 158 (181) | 214 (265) | 0.74 |
| | 68 (40) | 258 (246) | 0.27 | 229 (257) | 224 (236) | **1.02** |
| The same, with a full window | 45 (54) | 221 (227) | 0.20 | 108 (118) | 197 (236) | 0.55 |
| `6f6881f` | 55 (46) | 228 (267) | 0.24 | 159 (165) | 201 (215) | 0.79 |
| | 65 (82) | 223 (264) | 0.29 | 143 (161) | 174 (175) | 0.83 |
| | 59 (80) | 154 (121) | 0.38 | 107 (121) | 245 (244) | 0.44 |

The target of 60 us, where v0.1.0 takes 140, is a ratio of 0.43, and the aim of 35 one of 0.25. **Batched reads meet the target in six turns of seven, with a median of 0.27. Single reads miss it, at 0.74.**
About half of a single read is its request and the wake-up. v0.1.0's client hardly batches at this rate, so its two columns differ only by noise.

The saving is bought with latency. A batched read's p99 is 13 to 15 ms at any epoch, where `88a25dd` had 13 and 24 at old epochs, and v0.1.0 has 4 to 9. Single reads have 3 to 5 ms, and 14 in the one slow run.
These costs leave out the slots' terms that every write moves for the readers' sake, which count as the write's.

## What gained nothing

| Idea | Result |
|---|---|
| Gather single reads in the node for 4 ms, under 300 clients | The proofs cost a quarter less, but the timer and the wake-ups took it all back: 245 us against 221, in one noisy pair scaled by the writes' work. The median read took 7 ms, not 1.2 |
| Fetch a batch's pages, rows of terms or values ahead | Each under 0.25 us of 20, alternating in one process. Two of them were in use for a while |
| Fetch its directories ahead | 0.2 to 0.45 us. Not kept |
| The best order of merging the stencil's weights, by a search of all 14 million splits | 5% of the chain. It would need a table for each radix |
| Multiplying by the weights' common factor in factors of 2^n ± 1 | One addition and one doubling of 99 steps |
| Waking the vector unit | We suspected it of the stencil's slowness in a node. After a sleep of 4 ms a pass took 15 to 22 us, and the next 13 to 16. The rest is the other thread of the core |

Counted, and not built:

| Idea | Why not |
|---|---|
| Scale the keys by the common factor | 28% of the stencil, which is under 1% of a write. Every backup would scale its bases, and a cold start without IFMA would take over twice as long |
| Move a slot's terms only when its family is read | Nine in ten of a slot's values are needed by some reader of the family |
| Compute all 16 shares of a level together | 77 steps each against 85, and a fifth of them are never read |
| Fill idle lanes with shares that may be read later | 6% of the stencil |
| Keep the top of each cached page's tree | About 5 us a read, for more work in every write and nothing in a dense node |
| Open an old slot of a full shard straight from its values | About 75 us against 100, on a tenth of the reads |
