# The CPU of a write

## The problem

The goal is twice v0.1.0's sealed writes for each CPU-second, and the last round ended at 1.1 to 1.3 times. For that, a write
without its quarter of a read had to fall from about 80 us to 45, over three replicas.

These are us for a sealed write in `perf` profiles of all the nodes, kernel included. Four nodes shared four cores, with 192
shards of 223 pages, 81 records to a page, three top levels, and 125 writes for each shard and epoch.

| Part | At the start | Roofline | What sets it |
|---|--:|--:|---|
| The primary's curve work | 20.2 | 6 | Four long sums, a family's sum and two single products for each changed slot |
| The backups' | 5.3 | 1.2 | One long sum each |
| Checking terms | 2.8 | 1 | A pairing for each job |
| Applying batches | 19.0 | 5 | 60 hashes and 95 cold cache lines for each changed page, three times |
| Signatures, and parsing | 3.5 | 1.5 | About 20 blocks of SHA-256 on each replica |
| Storing, the loop, the scheduler, transport, the WAL and the collector | 29 | | |

## How to measure here

Most of the wrong guesses below came from measuring badly.

- **A core's speed depends on its neighbour.** The same doubling kernel took 96 ns or 136 to 170, for seconds at a time. When it is slow, time
  follows the count of instructions, not of multiplications. The rooflines above are at that slow speed.
- **A node finds its scratch memory cold.** A method that won its benchmarks by over 20% won 7% on a primary, and lost 20% on a backup.
- So rivals were linked into one program, and **each call in a running node drew one at random** and timed it by its thread's CPU clock. That
  resolves about 3% in a minute. Two clusters side by side resolve a stage to about 5%, if its share is compared and not its time.
- One test binary ran Horner's rule 1.6 times slower than a copy of the same file did, on each core tried. We suspect where its pages lay, and went no further.

## Sums

A term of a long sum took 45 additions, at 30 ns each where the multiplier allows 11. We built two rivals, and kept each for what it does best.

**Buckets of orbits, in columns.** Up to a unit there are only 11 digits in base 8, so a long sum can sort its points into 11 buckets at each
position, and needs no table: 40 additions at 100 terms, by count. Points pair up as they arrive, with nothing counted or sorted. A primary's four report sums
have the same scalars, so they share one plan.

**Stripes.** Points are selected from their tables once, and then stay in the multiplier's form, eight to a row. An addition takes 1,130 instructions
for eight where an arena's takes 1,370, and there is no plan: the digits come from a vector kernel.

| ns a term | Before | Orbits | Stripes |
|---|--:|--:|--:|
| Benchmark, least of five: 4 columns of 100 | 1,350 | **987** | 1,076 |
| 1 column of 100 | 1,346 | 1,366 | **1,250** |
| 1 column of 6 | 1,883 | 1,706 | **1,554** |
| In a node, at random: a backup's sums of about 53 | 2,728 | 3,269, or 2,894 in batches of half the size | **2,365** |
| A primary's sums | 3,452 | 3,216, or 2,908 | **2,588** |
| Again with the vector digits: a backup's | 2,815 | | **2,112 to 2,233** |
| A primary's | 3,490 | | **2,414 to 2,478** |

The last two rows span five settings of the stripes' sizes, which made no difference. So stripes take the sums of writes, **at 25% and 30% less**. Orbits
take sums of over 400 terms, and without IFMA all from about 50, where they save 4 to 15%. Without IFMA, additions are also finished two at a time, with
fewer reductions: 132 ns for 144.

We had expected to halve the curve work. What remains is two thirds multiplications, and a third of the primary's is Horner's rule for the single products.

## Pages

| Change | Its own gain |
|---|---|
| The kernel hashes inner nodes in place, by offsets from a plan for each size of tree | A page of 60 records, 1,790 to 1,330 ns. In a node, Apply went from 19.0 to 17.5 us |
| Two nodes at once with the SHA extensions | Without AVX-512, 7,110 to 2,180 ns |
| `PREFETCH` for the next page and the batch's writes, in place of loads | Apply, 18.9 to 16.0 us |
| The same in four parts, between the steps of an edit | 8% of Apply, drawn at random in one process |
| **Crowns:** a cached page keeps the tops of its eight subtrees | Half of the hashes, but only 20.5 to 19.3 us |
| Prefetching in the loop, the signatures and the commit | About 0.5 us each, in one run |

The tree is balanced by count, so we had thought that an insertion changes all of it. It changes only the subtrees between its own and the one that grows.
A crown is 256 bytes, so a page that is not cached has none.

## What gained nothing

| Tried | Result |
|---|---|
| Combs with IFMA, in the new arena or in stripes, with six or seven teeth | 26 to 38% off a single product in a benchmark, and 0 to 4% of the primary's work in a node |
| With three teeth (`research/lanecombs`) | 11% of the primary's work at 125 writes a shard, and nothing at 23. Not worth 400 bytes a slot |
| Giving a cached page its full room at once | It was a fifth of all allocation, but Apply went from 16.5 to 16.9 us: fresh memory costs more than a copy |
| `PREFETCHT1` or `PREFETCHNTA`; two pages ahead; six parts | No better, and the first 9% worse |
| Seeking four entries at a time; walking leaves without bounds checks | Within 2% |
| Pairing points in assembly | About 5% of a single column's sum, which stripes then took over |
| Counting the digits of sparse weights, to avoid buckets | Better below 1,500 terms, and worse above |

Counted, and not built:

| Idea | Why not |
|---|---|
| The third replica adopts the sealed commitment if a hash of its digests matches | About 2 us, and it could no longer stand in for a slow backup |
| One random sum for all of a backup's shards | The weights make the scalars full length, so it saves under half of one column |
| Leaves only when they are read | Four fifths of the families are read in each epoch, and opening from values costs more than moving does |
| One pairing an epoch, not a job | About 1.5 us, now that jobs have some 650 writes. Unchecked terms would have to be hidden from every reader |
| Values and digests hashed in lanes; a batch hashed through its writes' digests | About 0.5 us each |
| AVX2 for the field | About as many instructions for each product as MULX |

## The result

**A write costs 13 to 15% less, and we had wanted 45% less.** These are three pairs of clusters side by side, each of three one-core nodes with 96 shards
and 6,000 writes offered a second. The later commit has everyone's changes of the round, not only those above.

| us for a sealed write | At the start | At the end |
|---|--:|--:|
| The primary's curve work | 25.1, 23.1, 20.8 | 19.0, 18.2, 15.7 |
| The backups' | 6.5, 6.1, 5.3 | 5.2, 5.3, 4.6 |
| Checking terms | 2.3, 2.1, 2.4 | **3.2, 3.0, 2.8** |
| Applying batches | 22.2, 21.2, 19.1 | 15.2, 15.1, 13.8 |
| Signatures, and parsing | 3.8, 3.7, 3.4 | 4.1, 3.8, 3.8 |
| The WAL and transport | 5.7, 6.1, 4.8 | **7.8, 8.2, 6.1** |
| Storing, the loop, the scheduler, the collector and the rest | 21.7, 20.9, 18.0 | 20.0, 18.8, 16.2 |
| **A write** | 87, 83, 74 | 75, 72, 63 |
| Its quarter of a read | 43, 47, 40 | 33, 33, 29 |

We did not find out why the two bold rows rose.

Against v0.1.0, three machines of 4 cores ran each version in turns, from a new registry each time: 20 s of warm-up, then 36 s, with batched reads and
about 235 slots used in a shard. Nothing was refused and no answer was wrong.

| | Sealed a second | For each server CPU-second | v0.1.0 | Times | Read p99, ms | v0.1.0's |
|---|--:|--:|--:|--:|--:|--:|
| 512 shards | 35,700 | 9,949, 10,084, 9,082 | 6,063, 6,011, 5,958 | 1.64, 1.68, 1.52 | 20 to 23 | 21 to 27 |
| 256 shards, with AVX-512 off by `GODEBUG` | 17,950 | 5,161, 5,092, 5,300 | 3,061, 3,072, 3,350 | 1.69, 1.66, 1.58 | 21 to 22 | 9 to 13 |

The second row meets its goal of 1.5, and the first misses its goal of 2. The acknowledgements' p99 was 2.4 to 2.5 s, and v0.1.0's 2.7 to 3.2.

The warm-ups read 9 to 16% better for both versions, so a longer run may read lower still. The heaps were still growing, and on these virtual machines a
gigabyte of fresh memory costs about 4 s: page faults were 8 of the 98 us in a profile. For that reason the curve's scratch memory now grows by doubling.
