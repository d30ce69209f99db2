# What a dense write still costs, and large values

## The problem

After [the last pass](garbage-and-copies.md), a dense cluster sealed 1.7 times the release's writes for each CPU-second, where twice was wanted. Applying, folds and the WAL had not become cheaper.
**They still have not.** The changes here gain 1 to 3% where the heads fit in memory. The larger gain came from making them fit, and most of that memory came from the curve's caches.

These are us for a sealed write over three nodes on three busy cores, from `perf`, at commit 6aca0959. Dense had 24 full shards, 792 MiB a node and 12,000 writes a second,
with values of 80 bytes so that it fitted the disk. Plain had 192 shards, 1.5 million records and 20,000. The floors are counts times the prices of single operations.

| Part | Dense | Floor | Plain | Floor |
|---|--:|--:|--:|--:|
| Applying, from memory | 19 | 4 | 14.7 | 3 |
| Applying: pages that were read | about 7 | 0 | 0 | 0 |
| Commits, folds and the WAL | 7.1 | 2.9 | 6.9 | 0.5 |
| Signatures, intake and transport | 10.6 | 2.5 | 8.8 | 2.5 |
| The loop, and parsing | 6.8 | 1.5 | 7.7 | 1.5 |
| The curve | 26.5 | 7 | 23.1 | 6 |
| A quarter of a read | 51.4 | 5 | 15.8 | 3.6 |
| The collector | 10.2 | 0 | 1.6 | 0 |
| The scheduler, fresh memory and the rest | 11.5 | 0 | 16.3 | 0 |

**We had been measuring the wrong shape.** With 8 shards and the same formula for the budget, the fixed 256 MiB lets all led heads fit. With 24 they had 254 MB of about 345.
By the profile's share of page reads, each MB that anything else takes then costs 0.13 us a write.

## Memory for the heads

Each row is one run of that dense shape, with the other changes of its time. Checking an extract did not change, and shows the machine's speed.

| Build | MB of heads | KB read | Collector, us | In all | An extract |
|---|--:|--:|--:|--:|--:|
| 6aca0959 | 254 | 6.4 | 10.2 | 150 | 3.2 |
| With the four changes below | 261 | 4.5 | 8.6 | 159 | 3.8 |
| Also with no combs and no replaced terms, and fewer cells hashed | 319 | 3.1 | 5.0 | **130** | 3.3 |

- **A bulk load left 26 MB of scratch behind**, in folds, the log's buffer and the list of answers. It is now let go.
- **Crowns lie in one table for each shard.** They were a tenth of the objects that the collector marked. The later rows leave their 8 MB out.
- **An old cut is read whole after 16 reads, not 4.** That costs about a millisecond, and one key's part of it 80 us. Replaying fell from 1.7 us a write to 0.6.
- **An old page that has only gained records is recalled**, so its reader needs just the digests from the disk.

Without the replaced terms, leaves for old epochs cost about 3.5 us more, which the last row includes.

## Smaller changes

| Change | Its own figure |
|---|---|
| Pending rows are sorted by their first reader, or at 1,024. Values are fetched ahead for their cache, and directories are compared by runs | A commit, side by side: plain 1.87, 1.79, 1.95 to 1.40, 1.50, 1.49 us; names 2.18, 2.03, 2.07 to 1.86, 1.68, 1.76; dense 1.17, 1.12, 1.13 to 1.00, 1.08, 1.02 |
| A page grows by a seventh while memory is ample | Moving blocks fell from 0.047 to 0.024 of the primary's curve work, in one profile each |
| An insertion has two cells hashed, not three, and a pending update one | **None that we could measure.** With all these changes a plain Apply took 5.53, 5.33, 5.70 us beside 5.46, 5.49, 5.82, and a dense primary's 10.6, 9.9, 9.6 beside 10.3, 9.7, 9.4 |
| A page's first reader starts from its crown; a directory is searched from a guess; the arena keeps its last idle units; less garbage in cuts and signature checks | Not measured apart. The profile has 1.4, 0.8, 1.3 and 0.5 us there |

All of this page's changes to the store, and no others, ran beside 6aca0959 with 8 shards, whose heads fit. In two pairs a write took 127.3 and 97.6 us, against 129.1 and 100.7.

## Large values

**A range of 100 KB values** hashed a MB for each segment of half a MB, and grew three fresh buffers for it. It now asks the store for what will fit, and its buffers are used again.
A commit no longer copies long values into the cache, since that costs more than reading them. These runs took turns, at 300 writes and 150 reads a second.

| | Before | After |
|---|--:|--:|
| p99 of a range of 10 MB, ms | 288, 241, 685 | **154, 110, 122** |
| p99 of a read, ms | 33, 25, 36 | 17, 16, 16 |
| Sealed for each CPU-second | 279, 320, 232 | 373, 355, 364 |

That still misses the limit of 100 ms. Such a range is 17 segments, one after another, and both sides hash each.

**The rate of large values** was bound by the memory for batches, with the cores nearly idle. Such a node has few records, so its store has memory to spare. While all its heads fit
with a quarter of the cache left over, batches now borrow 15% of the live memory above 128 MiB. The loan comes and goes in 32 steps, so that no limit falls far below what is held.
Dense nodes and the smallest ones are as before.

| Values of 100 KB, sealed a second in 512 MiB, from the start | Before | After |
|---|--:|--:|
| One shard | 94, 124, 105 | **177, 177, 180** |
| 64 shards, one run | 287 | 487 |

In that overloaded second row the reads' p99 rose from 18 to 46 ms, as the cores were busier. Overloaded nodes of 320 and 768 MiB, with one of them paused for 5 s, peaked at 288 and 699.
We did not lend more, since a peer's queue holds a sixteenth of the budget, which the window now reaches.

The other loads had one run each, on three cores with 64 shards and 2 GiB a node. All kept the limits, and no answer was wrong.

| Load | Sealed a second | For each CPU-second | Acknowledgement p99, s | Read / range p99, ms |
|---|--:|--:|--:|--:|
| Ascending keys | 13,151 | 18,738 | 2.45 | 9 / 11 |
| Package names, while shards split | 13,318 | 11,614 | 2.60 | 11 / 16 |
| Values of 4 KB | 5,202 | 6,568 | 2.35 | 9 / 20 |
| 90% small values, 9% of 4 KB, 1% of 100 KB, and a few of 1 MB | 7,802 | 9,646 | 2.47 | 7 / 12 |

## What did not pay

Each is one pair of dense clusters side by side, in us for a write.

| Tried | Without | With |
|---|--:|--:|
| The program's text in huge pages | 166 | 173 |
| The text and a small heap in huge pages | 169 | 166 |
| Gathering lone reads for 4 ms at 1,000 a second, with a read for each write | 178 | 165, but the median read took 3.9 ms for 1.4 |

The last would be 2% of a write in the registry's mix. Worked out, and not built:

| Idea | Why not |
|---|---|
| A page's leaves apart from its rows, so that a write touches 3 KB and not 10 | We had guessed that Apply waits for memory. But one shard that fits the processor's cache took 1.8 and 2.9 us, where 233 took 2.4 and 2.3. Those runs were short and noisy. It also takes 4% more memory |
| Heads without leaves | A quarter smaller, for about 5 us more on each use. That gains up to 5% while heads do not fit, and nothing once they do |
| Using batches' memory again | A third of the garbage. But readers hold unsaved values with no lock, and a mistake would reach the disk |
| Fewer request ids in memory | Only the last few epochs' are there: 5 to 10 MB |
