# An archive that costs a quarter of the nodes

## The problem

With pages of the default size an archive took as much processor time as all the nodes, and the manual said a third. A full shard gets about 25 writes a second, so nearly every write changes a page of its own.
To check that page, the archive searched each level of its index for about a hundred rows, and hashed their values. That was three quarters of its profile. The script behind the manual's figure had pages of 15 records.

The check could not go (R18), and no format was to change.

## The floor

A page's tree is balanced by count, so an insertion moves about a third of its subtrees. Whoever checks it needs the leaves of those, from a disk or from a node.
These are estimates for one write of the registry load, to a page of 90 records, on an EPYC without AVX-512. The last column is from the profile of the run below, before the lists shared a sum.

| Work | Least | Floor, µs | Measured, µs |
|---|---|--:|--:|
| Hash the value, and the part of the tree that moved | About 115 blocks of SHA-256, at 35 ns | 4 | 11 |
| Get the page's keys and hashes, and edit them | One read of 6 kB | 2 | 7 |
| Move the commitment | One term of a long sum | 3 | 9 |
| Index the row | A log, a flush, and 3 or 4 merges if those were by size | 5 | 7, and more in a large volume |
| Receive it, and store its objects | About six passes over 270 bytes | 2 | 3 |
| The rest: lists, roots and the collector | | 0 | 5 |
| **All** | | **16** | **42** |

So it is 2.6 times the floor, and not within twice. Nothing in the profile has over a fifth. What stands in the way is at the end.

## The options

| Way | For a write | Verdict |
|---|---|---|
| Scan the index faster | At least a search of every level, and 23 kB of values | Done for the pages that still need it. It cannot come under about 100 µs |
| Have a node send a [multiproof](aids.md) | 850 bytes, and no read on the archive | Not built. A node would pay an estimated 7 µs with the page cached, and 25 without, just when an archive is behind. Archives could not give them to each other |
| Keep leaves in memory | 26 bytes a record, or 78 GB | It also needs the cell that is cut in two |
| Keep each page's keys and hashes, its **head**, in a file, and write it again each time | 6 kB read, 8 kB written | What happens when memory is short |
| Append each edit to the head in place | 6 kB read, 4 kB written at random | Not built. It needs no memory, but cannot do better with some |
| **Keep the latest edits in memory, and write a head after about fifteen** | 6 kB read, 0.5 kB written | Chosen |

A head is stored only once it has given a true digest, and is found by a keyed hash of that digest. So it is right whatever becomes of its epoch, and needs no undoing, no sync and no format.
The index had the head's records at the epoch before, and the new rows are all that it has gained. So if head and rows give the new digest, the index does too. Any other page is read from the index as before:
one without a head, one that fails, a merged one, and one after 128 deletions, since reads need their notes of deleted stretches.

**What it costs.** Following no longer reads old rows, so damage to those is found by a compaction, a read or the scrub. The file takes 90 bytes for each live record.
Its memory came from Pebble's cache and the cache of opening keys, which each lost a sixteenth of the budget.

## What each change gained

Three nodes kept six full shards, with pages of up to 160 and epochs of 100 ms, so that a shard got 49 writes an epoch. Each program then followed the same preload and the same 250,000 writes, from an empty disk.
The machine was a crowded Xeon, on which the nodes and sealers took 272 µs a write. Epochs this short make roots and scrubs weigh more than they do at 2 s. There was time for only two runs of some, and one of the others.

| Program | A write, µs | Bytes read | Bytes written | A preloaded record, µs |
|---|--:|--:|--:|--:|
| d1e90294 | 318, 341 | 50,000 | 3,600 | 18.2, 20.1 |
| Heads, objects from the rows in memory, and lists that are not sorted again at each split | 103, 105 | 10,700 | 3,900 | 14.5, 15.6 |
| Only the boughs that changed are hashed | 94 | 10,200 | 2,600 | 16.4 |
| Pebble's levels as below, and objects with fewer copies | 89 | 9,600 | 2,700 | 13.5 |
| One sum for the lists of a reply | 97, with the machine's load at 200 | 9,100 | 2,200 | 12.4 |

The last gain is not shown, and these replies had only two shards. By `BenchmarkSums`, a term costs 1.9 µs among 256 and 3.5 among 30.

The tester's script has 16 shards, a million records and 4,000 writes a second. In three runs side by side on the same cores, the archive of d1e90294 took 264, 255 and 249 µs, or 1.50 to 1.63 of its nodes' time. The new one took 44, 46 and 41 µs, or 0.25 to 0.27.

`scripts/archive-cost.sh` then ran once on a quiet 32-core EPYC without AVX-512, with `PAIRS=0`. It had 2,000 shards, 12 million records and 45,000 sealed writes a second, which is each shard's share at the full size.
All files were on a RAM disk, and the objects went to a folder. A first try on one real disk did not end its preloads in time.

| The archive's cores | A write | Of the nodes' 153 µs | The oldest backup | A preloaded record |
|--:|--:|--:|--:|--:|
| 4 | 43 µs | 0.28 | 0 s | 12 µs |
| 2 | 40 µs | 0.26 | 3 s | 10 µs |

At that price 200,000 writes a second take 8.5 cores, and an estimated 12 once the volumes have their full size. A preload of 4 million records a second would take 40 to 48.
On 24 machines with a real bucket, an archive for an eighth of the keys kept its backup within 2 s. Its disk was full of earlier runs, so it often had no heads, and that run says nothing of its cost.

## Compactions

Every row is new, so a compaction frees nothing, and only spares reads. `research/archive-levels` counts how often a row is written, in a model of a 64 GiB volume. Each is one run, in its last quarter.

| Runs in level 0 | The base level, in memtables | Ratio of levels | Times written | Runs that a read searches |
|--:|--:|--:|--:|--:|
| 2 (Pebble's default) | 4 | 10 | 19.8 | 5 |
| **8** | **16** | **5** | **11.9** | 6 to 11 |
| 16 | 64 | 6 | 10.9 | 9 to 15 |

Each time costs 1 to 2 µs, so at the full size this is the largest part. There was also only one compaction at a time, which no number of cores would have helped.

## Other finds on the way

- **A registry that was being loaded was copied at 1, 5 and 25 GiB,** and each copy stayed, so 9 GB of records took 20. A volume was ended at five times its first copy, which had been empty. It is now weighed against the live records first, which took 6% of a preload's time.
- **Dense nodes store a cut later than the archive waited for it.** On 24 machines almost no delta came. The archive then asked for each shard alone, and searched for rows to undo though it had written none. It now asks the holders in turn, for up to a second.
- **A late shard was checked and exported from the index, on one core.** After a power cut most shards may be late. They now use the heads, and shards are read side by side. That was not timed.
- **The opening key went to the bucket one file at a time,** at 20 MB a second, which is 14 minutes at the full size. Four now go at once. That was not timed.
- **A backlog's parts all went before its first segment,** so the backup stood still until the whole backlog was sent. They now go in rounds.

Segments still go one at a time, which is no limit. `BenchmarkBacklog` has a bucket that takes 100 ms for a put and 60 for a read. It sent 147 small epochs a second, 7.8 of 3 MiB, and 2.1 of 26 MiB, which is four times what 50,000 writes a second make.
Four parts at a time bound an archive to about 55 MiB a second at that latency, so its outbox grows during a preload of over 230,000 records a second.

A report's [3N + 3 requests](survey-and-deletions.md) stay. For four archives they are 7.5 a second in all, beside about 30 for the objects of 200,000 writes.

## What stands in the way

- **Pebble merges by level.** Merging runs of equal size would write a row about five times. So would keys that start with a span of epochs, but that is another format.
- **A restart loses the heads.** A page's first write then costs about 300 µs, until sixteen neighbours at a time have got theirs. On 24 machines that faded over two to three minutes, before neighbours were read together. Saving the heads needs a log of the edits that are in memory.
- **Heads are searched from their start,** and their cells are hashed from keys, at two blocks each. Stored leaves would save two thirds of the hashing, for 40% more to read.
- **Nothing was measured with heads that the file cache lacks.** Each write then needs a read of 8 kB from the disk.
- **A first copy was not timed apart from a preload.** It reads its rows back twice, once to check them and once for the objects.
