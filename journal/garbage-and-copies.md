# What a write still costs between its parsing and its fold

## The problem

After [aids](aids.md), [resident heads](resident-heads.md) and [spills](spills.md), a dense cluster sealed 1.33 times the release's writes for each CPU-second, where twice was wanted.
We set out to halve the replicas' share of a write. **We did not:** the gains below are in memory and in the reads beside it, and applying a batch costs what it did.

These are us for a sealed write over three one-core nodes, from `perf`, at commit 28152d26. Dense had 12 full shards, 524 MiB a node and 15,000 writes a second. Plain had 192 shards,
1.5 million records and 22,000. The floors are counts times the prices of single operations.

| Part | Dense | Floor | Plain | Floor |
|---|--:|--:|--:|--:|
| Applying | 18.7 | 4 | 13.7 | 3 |
| Folds and spills | 3.0 | 2.4 | none yet | |
| Commits, and the WAL | 3.4 | 0.5 | 4.6 | 0.5 |
| Signatures, intake and transport | 9.8 | 2.5 | 6.6 | 2.5 |
| The loop, and parsing | 6.7 | 1.5 | 6.9 | 1.5 |
| **The collector** | **13.7** | 0 | 1.3 | 0 |
| Reads: pages and values | 22.1 | 2.5 | 4.0 | 1.2 |
| The curve, the rest of the reads, the scheduler and fresh memory | 55.4 | | 44.3 | |
| Across those: allocating, and page faults | 8.9 | 0 | 4.6 | 0 |

In plain, only the kernel for inner nodes has over 0.6 us of the applying. So we followed the dense node's memory.

## How to measure

The machine's speed changed twofold within minutes, and it has no counter of instructions. Runs in turns showed nothing under 20%.
Two clusters on the **same** cores at the **same** time, each in its own network namespace, repeat a ratio to about 3% if neither is overloaded. Two benchmarks on one core usually
do too. Once they differed by 15% three times over, and a longer run with a profile then showed no difference.

## What was kept

### One stock of buffers

A dense node allocated 5.9 KB for each write of 232 bytes. Two fifths were buffers that lived for a moment: an extract was grown, cloned, encoded, queued, received and cloned.
The transport's buffers were in a `sync.Pool`. But they are used once an epoch, and a node near its limit collects more often than that, which emptied the pool and brought on the next collection.

| One profile each | Before | After |
|---|--:|--:|
| KB allocated by a node, for a write | 5.9 | 3.6 |
| The collector, us | 13.7 | 7.8 |
| Page faults | 3.0 | 1.9 |
| The primary's curve work, as a measure of the machine | 14.9 | 15.5 |

**Idle buffers are live memory, and come out of the heads.** At 24,000 writes a second the first version held 28 MB, since it kept every size that it had needed. A larger buffer now takes a
smaller one's place. At 20,000 that gave 15 MB against 17, which one sample of each does not tell apart.

### No whole pages in a full cache of values

A miss in the same shard as the last miss read the whole block, and cached its hundred values. That was meant for a hot shard, but with four led shards it is every fourth miss.
Warming a hot shard likewise read a MB before it looked for room. Both pushed out the popular values. Now a full cache takes a page's values only after five misses in a row,
and only if a third of the shard would fit. The bytes read for a write went from 7.5 KB to 5.0, in one run each, with other changes between them.

### No refilling between squeezes

The heap swings by tens of MB within an epoch, and each collection moved the cache's limit with it. Pages were evicted, their memory was given back, and a second later both were fetched again.
The cache now fills only to the last limit that pushed pages out, for 16 s. In one pair of overloaded runs it moved between 129 and 165 MB, against 116 and 164, and page faults took 1.7 us against 3.3.

### Names as keys

Of five loads that nobody had tuned to, package names showed the one cost that was out of proportion: ordering pending rows took 4.0 us, and 0.2 with random keys.
A row's index entry has 27 bits of its key. Names tie in those, and then each step of a search waited for memory. The searches of a batch now go in step.

| us for one replica's commit, side by side | Before | After |
|---|--:|--:|
| Names | 4.45, 4.43, 4.02 | **3.34, 3.39, 2.84** |
| Plain | 4.82, 3.22, 2.87 | 4.38, 3.10, 2.73 |
| Dense | 1.53, 1.70, 2.11 | 1.32, 1.78, 2.10 |

Sharing a core doubles these times.

    go test ./internal/node/store -run xx -bench 'Apply$' -benchtime 1x -records 700000 -shards 30 -page-records 128 -writes 400 -epochs 40 -ways cached -keys NAMES

### Hashing in pairs

What the sixteen lanes could not take went through the library, one message at a time: long values, whole batches, and without AVX-512 every cell and write.
Two at once with the SHA extensions take these us, in one run without AVX-512.

| Messages | Alone | In pairs |
|---|--:|--:|
| 128 of 90 bytes | 18.0 | 8.1 |
| 128 of 200 | 26.4 | 13.0 |
| 128 of 4 KB | 328 | 202 |
| 8 of 100 KB | 470 | 331 |

Pairs also beat the lanes below ten messages. Without AVX-512, a plain Apply took 5.49, 5.72 and 5.50 beside 5.89, 5.95 and 5.91. A dense one is the case above that first read 15% worse;
its profile has 1.1 s of this hashing against 1.9.

### An index of ids in each batch

A primary kept one map of its unsealed writes, for retries to find. Each batch now has a table without pointers, which goes with it.
`BenchmarkOrdering` took 765, 703 and 660 ns for a write, and takes 567, 565 and 599.

## The result

Each pair ran side by side on three cores for 40 s, with 8 full shards and 5,000 or 6,000 writes a second. The new build is 101bfa02, **with all other changes of the time**, such as
the curve's and the reads'. The runs are too short and slow to have many folds.

| us of the nodes' CPU for a sealed write | Old | New | Times |
|---|--:|--:|--:|
| Dense, 435 MiB, against b9282241 | 194, 271, 244 | 111, 157, 145 | 1.75, 1.72, 1.69 |
| The same against 28152d26 | 110, 163, 139 | 92, 142, 115 | 1.20, 1.14, 1.21 |
| Lean, 345 MiB, against b9282241 | 194, 228, 196 | 114, 135, 120 | 1.70, 1.68, 1.63 |

No answer was wrong. In the second lean pair the new build's p99 was 3.7 s for acknowledgements and 34 ms for reads, and the release's 2.7 s and 425 ms. We did not find the cause.
The new build's other eight runs kept both limits.

The other loads had one run each, on three cores with 64 shards and 2 GiB a node. All but the last are from before the last four changes, on a crowded machine.

| Load | Sealed a second | For each CPU-second | Acknowledgement p99, s | Read / range p99, ms |
|---|--:|--:|--:|--:|
| Ascending keys | 13,126 | 22,097 | 2.33 | 21 / 23 |
| Package names | 13,126 | 7,059 | 2.55 | **70** / 60 |
| Values of 4 KB | 5,254 | 5,170 | 2.35 | **27** / 26 |
| Values of 100 KB | 273 | 304 | 2.42 | 19 / **309** |
| 90% small values, 9% of 4 KB, 1% of 100 KB, and a few of 1 MB | 7,854 | 4,440 | 2.57 | **51** / 62 |
| The same later, with the new build and a calmer machine | 7,852 | 8,953 | 2.50 | 23 / 24 |

## What did not pay

| Tried | Result |
|---|---|
| A build guided by profiles of plain, dense and lean nodes | 90.8 us against 89.5, and 101.4 against 98.8. A first build takes four CPU-minutes |
| Briefs in the plain shape (`research/aids/briefs-everywhere.patch`) | Applying fell from 0.78 to 0.67 of the primary's curve work, and the other parts rose by more. One node read 8,000 pages from its disk. One pair |
| Searching a directory by eight-byte prefixes, and one call for a brief's checksum (`research/apply/prefix-search.patch`) | Within 2% with random keys, and 6 to 9% worse with names. The profile's 0.9 us there were probably waits for memory, which only moved |

Worked out, and not built:

| Idea | Why not |
|---|---|
| Extracts in the plain shape | To use one costs as much as a small cached page does, and it must also be made and sent |
| A brief carries the commitment | About 1 us, and the third replica would lose its only check of the digests |
| A briefed replica edits its cached pages without hashing | It stays warm for a failover, but saves less than dropping them, which did not pay |
| A chain hash over the writes' digests, so that values are hashed once | 1% with small values and 9% with large ones, but that hash is a published format |
| Less room for garbage in a large heap | Fresh memory took 4 to 11 us in growing plain nodes. Half the room saves about 2, and the collector takes 1.3 back |

## What is left

- At 24,000 writes a second, a node of 524 MiB had room for 89 MB of its 190 MB of led heads. Terms took 55 MB, and no other part over 30.
- A node leads at most a 27th of `--memory` in unsealed writes, so large values still reach only about a 64th of it each second.
- After a start, a read at an epoch from before it replays the shard's steps from the disk, request ids included, once for each epoch. After a preload that is up to 4.5 MB.
  The pairs above met this, and so read 19 to 29 KB for a write. Two runs whose load began at once read 3.6 and 4.7 KB.
- A range of large values is copied three times on its way out.
