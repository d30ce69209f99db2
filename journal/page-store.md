# A store built around pages

## The problem

v0.1.0 kept one Pebble row for each version of each record, and pages only in memory. A write must rehash its page, and a
page that was not cached had to be gathered by a scan through every level, values and all. From the design study: with
full-size shards and 220 bytes of memory a record, a write cost 15 times what it did with 450, and 24 cores gave out at
6,800 writes a second where they had held 54,000. With ample memory Pebble was still 42 us of a write's 165, wrote each byte
5.6 times, and could fill a disk for good.

[store-rivals.md](store-rivals.md) has the designs that were built against this one, and [upgrade.md](upgrade.md) the conversion.

## The roofline

| Resource | Limit | For one cold write on one replica |
|---|---|---|
| Batched direct reads of 8 KB (from the design study) | 100,000 a second, 4 to 5.5 us each | 0.8 reads, since a batch's writes share pages: 4 us |
| Direct writes (measured, three machines) | 1.4 to 3.0 GB/s, 0.35 CPU-s a GB | About 1.5 KB: 0.5 us |
| Buffered writes (the same machines) | 185 to 250 MB/s, 4.2 CPU-s a GB | They would be 6 us, and the limit on rate |
| SHA-256 in 16 lanes | About 20 ns a block on a shared core | Two trees of 89 nodes and some 30 leaves of two blocks: 4 us |
| Copying a head out of the read buffer, and again to edit it | About 10 GB/s | 1.5 us |

That is about 10 us. The second and third rows settled one question at once: everything is written directly, the logs too.

## Choices, and what they replaced

**The store has a log of its own.** The design study kept newer writes in the WAL, so that a value is written once. The
second copy costs 0.1 us a write by the table above. For that, the store holds only sealed history, knows nothing of batches,
signatures or abandoned generations, and the WAL's format could change freely meanwhile. Not built both ways.

**History lies in the tables, not in undo files.** The study proposed undo records grouped by page and time. Here a row
carries its batch number, and a fold keeps a replaced row while any needed version can see it. Inserts, which are 70% of the load,
then need no history at all. An old page is read like a new one, from the same block, and pins are one more span of
batches to keep. The price is that replaced rows are copied by each fold for five minutes. That is bounded like the rest,
since the trigger is a share of the table's whole size. Each block and each chunk of pending rows knows its lowest batch, so a
read of an old page near the tail of a log skips what was appended since without touching it.

**Rows, not intervals.** The first sketch gave each record the batches of its birth and death. A repair writes rows dated
ahead of its shard, may be abandoned, and is then overtaken by ordinary batches, so rows arrive out of order. With plain rows
that needs one rule, that the greatest batch wins. Intervals would have needed surgery.

**Blocks follow pages but do not depend on them.** A fold cuts blocks at the pages' fences of that moment. A page that
has since split or merged is read from whichever blocks overlap it. So Apply never tells the disk about its layout, and a
page of 1 MiB values is simply many blocks. Large values are not kept apart: the trigger counts bytes, so they are rewritten
no more often than small ones.

**No manifest.** A table names its shard, its range and the place in the log that it has absorbed. At a start the newest table
wins each range. A manifest would have been one file whose loss costs everything; v0.1.0 needed 1,000 lines to salvage Pebble's.

**Shards share nothing.** In v0.1.0 a split moved no rows, and paid with "shields" against a parent writing into its
child's past. Now the upper half is copied when the split is committed, which is at most one more write of each record.

**Each commit is durable.** Rows are synced, and then steps. The first design gathered steps until a flush. Two syncs a commit
cost an idle node well under a thousandth of a core, and removed the flush, its retry, and every question of what a crash keeps.

**Native asynchronous I/O, not io_uring.** The design study measured them alike, and containers often forbid io_uring. So there
is one path, and `pread` for a single request.

**A cold page is checked before it is edited.** That is about 3 us of 30. Without it a wrong page would only give a
commitment that the other replicas lack, which is safe unless two are wrong alike. Two replicas that had each lost the
same block would be, so the check stays. It has since become [a sum of the leaves](cold-writes.md).

**Reads within one shard's batch are enough.** The study wanted a round's reads issued across shards. Even Tessellate's
rate gives a shard 50 writes an epoch, and 32 at once is near the flat part of the curve.

## What it gained

The store alone, in us of CPU for the whole process, in turns with v0.1.0 on a quiet 32-core machine. Each cell has all three runs.

    CGO_ENABLED=0 GOMAXPROCS=3 go test ./internal/node/store -run xx -bench RegistryLoad -benchtime 1x \
        -epochs 100 -window 60 -shards 300 -records 3700000 -page-records 64 -writes 110 -memory-mib 2100   # large pages
        -epochs 100 -window 60 -shards 1536 -records 3750000 -page-records 16 -writes 14 -memory-mib 2100   # small pages
        -epochs 30 -window 15 -shards 3 -records 1100000 -page-records 128 -writes 1000 -memory-mib 34      # dense

| | v0.1.0 | Now |
|---|--:|--:|
| A write, dense (32 bytes of memory a record) | 149, 129, 149 | 46, 46, 50 |
| A read of an old epoch, dense | 1,146, 1,156, 1,217 | 341, 346, 351 |
| A write, ample memory, large pages | 12.9, 11.8, 11.6 | 11.8, 11.0, 11.3 |
| The same with small pages | 10.9, 8.2, 7.8 | **11.0, 10.2, 10.9** |
| A preloaded record, large pages | 6.5, 4.6, 4.6 | 4.0, 3.6, 3.8 |
| Loading a record at a start | 1.4, 1.2, 1.2 | 0.9, 0.9, 0.8 |
| A popular record whose value was never read before | 14, 16, 14 | **51, 46, 46** |

The dense row flatters v0.1.0, whose tables the file cache held here, and charges the new store for tables of 0.6 MB, which is what
34 MiB buys. It is from before the change to the log's limit below.

**With ample memory the store alone is no cheaper in a short run, and with small pages it is dearer.** Pebble puts its work off, and these
runs end before it is due. On 8 machines of 4 cores, with 25 million records and 7 minutes of as many deletes as inserts at 130,000 writes a
second, one run each, the whole system sealed 8,000 for each CPU-second against 6,485. v0.1.0 refused 0.7% of the writes from the third
minute on, and the new store 0.01%, all in the first. There Apply was 16% of a node, commits 3% and folds 3%. The last two make 8 us a write
over three replicas where the design study had Pebble at 42 and budgeted 9. One node wrote 22 GB in all against 56.

A value that memory lacks is now a real read, about 30 us, where the file cache made it 2. That is the price of one memory account. Values
of led shards are cached as they are written, in whatever room the pages leave.

| Change | Its own gain |
|---|---|
| Counting only the log's expired part against its share of the disk. Before, every table was folded once a window, however little it had been given | Bytes written for a write from 1,310 to 834 with large pages, and from 1,721 to 1,058 with small. In the runs above, 12.8 us to 11.3, and 13.7 to 10.9 |
| Free lists, and a table of cached pages that stays (below) | Collection from 14% of a small dense node to 6% |
| One round of disk reads, and one forest, for a batch of lookups; less copying in old page lists; sorting keys as numbers | Not timed apart. In one profile each, before and after the forest, lookups went from 8.4% of a node to 5.9%, at different loads |

### Why a cold write was not at the roofline

[The second pass](cold-writes.md) began here. In a profile of the dense benchmark with tables of 2 MB, a write took 30 us: 7.3 in the kernel, 5.2 to check the block and merge it with its
pending rows, 1.0 to copy it, 9.1 to hash it twice, 1.4 to edit it, 2.7 to fold and the rest to commit. The merge goes through a list of rows,
so that one piece of code serves old versions, folds and repairs. A special path for the newest version would save about 2 us.

Keeping each page's inner nodes was worked out and not built. An insert leaves about 60% of them as they were, which is 1.9 us with 44
records a page, but finding them costs 0.5 and the tree adds half to the memory traffic that is already a fifth of Apply.

## Wrong guesses

- *The disk would be the limit.* The first dense run on real machines sealed 8,000 writes a second of 48,000, at 508 for
  each CPU-second, with the disk nearly idle. The heap sat at its limit and collection took 52% of the CPU. Each collection emptied the
  `sync.Pool`s that held megabyte buffers, and refilling them caused the next. The table of cached pages was freed whenever a squeezed
  shard's last page went, and made again by the next miss: 24 GB of allocation by itself. With free lists that outlast a collection
  (`sys/spare`) and a table that stays, a small dense node allocated 47 MB a second where it had 115, and collection fell from 14% to 6%.
- *The log would stay near twice what is pending.* When memory, and not the disk, sets how much may be pending, folds pick the fullest
  tables, and the emptier ones hold old segments. It reached 3 GB with 242 MB pending, so its limit went from three tenths of the tables to a fifth.
- *Correcting one flipped bit everywhere is better than reporting it.* It was, until the scrub found nothing in tables with twenty
  flipped bits, which then stayed on the disk. For a time only indexes and log records were corrected. Now a table
  with a corrected bit is [written anew](bugs/flipped-bit-costs-a-page.md).
- *The newest row of a key is always its block's head.* After a split the parent keeps the upper half's rows only for a pin, and the
  newest of those may be garbage. The test that cuts the power at every change found pinned pages with no head.
- *A restart may forget what was pruned.* It may, but a fold after the restart then wrote a table that claimed to have thrown nothing
  away, and the next restart took a pruned version for damage. The model test found it.
- *A node that is out of memory can simply stop taking batches.* Writes under way carried it past any second threshold, and then
  the deletes that would have freed it were refused too. It now stops only while other members' room lets puts go on.

## Layout

A table has a block for each page: the keys, value hashes and cell hashes, then replaced rows, then the values. A page at any epoch is
its block merged with its pending rows, and is compared with its digest before it is used. A split copies the upper half's records, and
stores that half before its parent.

No file lists the others. Each starts with the format's version and the registry's id, and one of a later version stops
the start untouched. On Linux all reads and writes go around the file cache, and reads are issued in batches with native
asynchronous I/O. On other systems, and on file systems without direct I/O, they are ordinary ones.

## When tables are folded

| Cause | Limit |
|---|---|
| Pending rows take too much memory | Three quarters of what indexes and history leave of the store's caches, at about 91 bytes a row. Less while the node is squeezed |
| They take too much disk | A fourteenth of the tables, or 45% of the store's memory if that is more, and never over an eighth of the free room |
| The log has grown | Three times that limit. Its part from before the proof window may be about a fifth of the tables |
| A table has garbage | An eighth of it, once its rows have left the window |

Folds run in the background, two at once when they lag. If they fall far behind, commits help with them, which slows writers down.

## What damage costs

| Damage | Costs |
|---|---|
| A value | That record |
| A block of a table | Its page |
| One bit of a table's index, or of a log outside its values | Nothing: it is corrected as it is read |
| A table's index, or a table that is cut short | Its pages, which a mend can still [find in the file](mending.md#a-table-without-its-index) |
| More of the log of rows | The pages of the rows within about 4 KiB |
| More of the log of steps | The shard goes back to an earlier cut, and the epochs between are proved by other replicas |
- *A repair need not check the values of a page that is only behind.* Checking costs a wait for the disk on each page, twice over.
  But under load a page with a rotten value is always behind too, so it would have been repaired for ever. The store now
  remembers that a value has failed, and only then checks them all.

## Smaller rules

A pending row is kept without its value, in memory or in a spill. Spills add up to seven small reads to a page that memory lacks, so tables that are often read are folded instead.

A table that is no longer written is folded once an eighth to a quarter of it is garbage, or for any garbage when under 128 MiB are free.

A full node cannot take deletes. So if one of its replicas has fallen behind and is larger than the shard is now, it deletes that replica and copies it anew.
It does so only while two other members hold the shard, and never to a copy that may prove a pin or an epoch of the window.

## The files

A **row** says what a key's record was from one batch on. A **step** records one stored version of a shard: how its page list
changed, its position, and its request ids.

| File | What it holds | When it is deleted |
|---|---|---|
| `*.rows` | A log of new rows with their values, shared by all shards | All its rows have been folded |
| `*.table` | The rows of one shard in one range of keys, up to about 8 MiB | A fold replaces it |
| `*.annex` | Up to about 4 MiB of one key's past rows | No epoch in the window and no pin needs them |
| `*.steps` | A log of steps, shared by all shards | Its steps leave the window. Those of pins and of idle shards are copied forward |
| `spill/` | Spills | Their rows are folded, or the node starts |

Each row of the log is **pending** until a **fold** rewrites its table with it, leaving out the rows that no epoch in the window and no pin needs.
Folds run in the background, and slow writers down if they fall behind. Pending rows that do not fit in memory go to [**spills**](spills.md), which the log can always replace.

## The reserve, and flipped bits

The store reserves as much room as is pending, and up to 64 MiB for folds. A repair stops short of that. A node stops being short of room, or full, once 32 MiB more are free than made it so.

One flipped bit is mended without a peer in an index, a step, a row, or a current value of up to 128 KiB.
