# Storage

A replica must turn each write into a new page digest, keep every version of the
last 150 epochs readable, and survive its own disk. The aim was 12 us of CPU for
each write on each replica, everything included. **The first version missed it: 18 us
with pages of 12 records, and 27 us with pages of 63.** This file tells of that version.
[store-speed.md](store-speed.md) tells how its page cache, value cache and reads of older
epochs were then replaced, and [page-store.md](page-store.md) how Pebble was.

The figures here are CPU time of the whole process, from

    CGO_ENABLED=0 GOMAXPROCS=4 go test ./internal/node/store -run xx -bench RegistryLoad -benchtime 1x

(4 million records in 1,536 shards, then 100 epochs of 24 writes a shard, a window
of 30 epochs, 2 GiB of memory). The machine was a 32-core AMD EPYC guest that other
work kept busy to varying degrees, and nearly the same code gave 17 us in one run
and 23 in another. Each figure is one run. Figures given "against" each
other ran at the same time.

## What is on disk

**Pages are not stored.** Writing a page for each write would be 0.9 to 6 KB instead
of 0.3. The disk has a row for each version of a record, keyed by the key and the
batch's number, and a row for each commit that lists the slots it changed. The whole
page list is stored again when the changes since the last one outweigh it. A page is
put together by a scan, checked against its slot, and cached under its digest, which
makes the cache right for every version without any invalidation.

**A row is true history or absent.** Only sealed batches are written, each at its own
number, however commits are grouped. That one rule gave several things for free: a
split moves nothing, a repair needs no "half done" marker, replaying the log over
rows that survived is harmless, and a lost row can only make a digest disagree.

The rule had a hole, which the model test found within 1,000 runs. If the upper half
of a split is repaired while its parent still lags on the same node, the parent may
write a row for a key that was deleted again in the batches that the repair skipped.
The row is true, but its deletion is absent, so it showed through and the child
looked damaged. Such rows now come with a shield (`internal/node/store/shield.go`).

**Pruning scans; it keeps no lists.** We first planned to list the superseded rows with
each commit and delete them later. On paper that failed twice: a pin on an old row
must also keep every deletion above it, and a child could remove a deletion whose
older row its parent had not yet removed. A sweep of the shard, when an eighth of it
is garbage, asks only whether any kept version can see a row. The default benchmark is
too short for many sweeps. Over 400 epochs (`-shards 200 -records 500000 -epochs 400
-memory-mib 512`) sweeps took 1.7 us a write and all pruning 2.5, of 18.6.

## Where the values go

`research/valuelog` has three layouts over the same Pebble settings: 2 million
records, then as many writes, with superseded rows deleted ten epochs later. It
measures the engine alone. The log's figures include appending each value once, which
the write-ahead log could have shared.

| Load | Figure | In the row | Pebble's blob files | Log and index |
|---|---|--:|--:|--:|
| 200 bytes, 70% inserts | us a write | 6.7 | 6.9 | 6.1 |
| | us a read | 34 | 49 | 24 |
| | us a scanned row | 0.69 | 1.62 | 0.35 |
| | disk bytes a record | 324 | 340 | 394 |
| 200 bytes, only overwrites | us a write | 9.1 | 10.3 | 52.6 |
| 4 KB, 70% inserts, 300,000 records | us a write | 56 | 31 | 24 |

We expected the log to win clearly. With small values it is ahead by a tenth, within
the noise, and only while there is nothing to clean: under the first load its garbage
never reached the 20% at which cleaning starts. Cleaning costs a look-up for each
value in a segment and a new index row for each live one, and made overwrites almost
six times dearer. (Ours cleans the oldest segment; a better choice would narrow
that.) Inside the real store, blob files gave 14.6 us a write against 16.6, but made
loading a half slower (2.2 us a record against 1.4), since a record's hash goes into
the blob with its value.

We ship values in the row. It is level for the registry's values, has no bad case
under overwrites, and is the only one of the three in which a table means something
by itself, which the salvage below depends on. **It loses by a factor of two for 4 KB
values**, and a registry of large values should revisit this.

## Bottlenecks, in the order met

| Finding | Change | Result |
|---|---|---|
| A third of the time was in system calls, most of it `write`: Pebble hands the kernel one block at a time. `dd` took 1.0 s a GiB in 8 KB pieces and 0.4 s in 256 KB. | Buffer tables in 512 KB pieces. | With the next two: 30 us a write to 16.6. |
| Each byte was written 3.7 times. | Compact eight flushes at once, not four. | 2.2 times. Later side by side: 19.8 us against 24.2, and reads 54 us against 44. |
| A Go map beside a list missed the processor's cache three times for each operation. | One open-addressed table. | |
| Walking a cold page waited for each line in turn, and so did cache look-ups. | Touch 32 pages and their table entries side by side first. | 23 s of 158 in the profile became 8 of 138. The total moved less: 19.8 us against 20.9. |
| A value read opens an iterator on each of about ten levels. Bloom filters skip the data blocks, not the opening; on a cluster a read still took 135 us. | Cache values by hash, and fill the cache on overwrites, since popular records are written more often than read. | 51 us a popular read against 126, for 0.3 us a write. |

No gain: columnar blocks (36 us against 30), one-level indexes (19.1 against 19.2),
and asking for huge pages (21.0 against 19.8, in overlapping runs). Blocks of 32 KB
saved 2 us a write but made a read four times dearer. A second vector kernel for page
hashes was a quarter faster than the one in `internal/crypto/page`, and not worth having two.

In a profile of a 19 us run, with 12 records a page: compaction 4.5, page hashing 3.8, the
rest of Apply 4.1, commit 2.7, garbage collection 1.9, flushes 0.9. With 63 records a
page (`-shards 300 -page-records 90 -epochs 200 -memory-mib 1024`), hashing alone is 11.5 of 28.
Keeping each cell's hash would save perhaps half of that, for a third more memory; we
did not build it, because of the next figure.

**The cliff is the page cache.** With 63 records a page and a budget that held well under
half of the pages, a write cost 127 us. The cache needs about 80 bytes a record with
32-byte keys, and gets 65% of the store's budget. The aim of 16 bytes a record cannot
be met at full speed while a write rehashes a whole page.

Loading takes 1.9 us a record with small pages and 1.2 with large. A read of a random
older epoch, which replays the page list and usually scans a page, takes 0.4 to 0.7 ms,
so 2,500 a second need one or two cores.

## Damage

Pebble ends the process on a bad checksum, retries a failed flush in a tight loop while
writers block, and takes a damaged manifest for a torn write: it falls back to an
earlier state and deletes the newer tables. `internal/node/store/engine` puts a guard under
it and turns each of these into an error. A small witness file records how much of the
manifest was synced.

Cutting a bad table's key range out of the database would be simple, but a new table
spans every shard, so one bit on each of two nodes would damage the same shards on
both. Salvage instead merges all readable blocks of all tables into a new database. It
needs no manifest, and finds the blocks of a truncated table by their checksums.

We assumed that one block would hold one or two shards. A test showed one flipped bit
damaging 11 of 16: the commit rows of quiet shards lie close together. A CRC is
linear, so the position of a single flipped bit follows from the mismatch, and salvage
now puts it right. One flipped bit loses nothing, even with no peer.

Adding the Bloom filters broke salvage, and no test noticed. Once Pebble knows that rows
are versions of one key, it stores the older values in separate blocks, even with
`EnableValueBlocks` off, and salvage copied their handles as values. Digests would have
caught it, at the loss of history. We saw those blocks in a profile of something else;
the damage tests now have several versions of a key in each table.

On a three-node cluster with 60,000 records, we zeroed 4 KB of one node's table, flipped
a bit and removed the manifest on the second, and cut a quarter off the third's table,
all at once. Each salvaged within a second, the root was unchanged, `audit --full`
passed, and every record read back.

The price: a salvage rewrites the whole store, blocks its other calls meanwhile, and
needs as much free room again. Without that room the damaged shards stay unserved.
