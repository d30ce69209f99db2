# The store's second pass: sheets and places

With the curve work in hand, the store was the largest cost. In a node's profile under the full one-machine load
(about 260 us a write), Apply took 12.3%, reads of Pebble 8.5% and Commit 5.2%. On 128 cores, hashing took 14% and
compaction 12%. The aim was to halve each, with no change to digests, proofs or what is on disk.

## Result

CPU time of the whole process in us, two runs each, old and new side by side on a shared 32-core AMD EPYC:

    CGO_ENABLED=0 GOMAXPROCS=3 go test ./internal/node/store -run xx -bench RegistryLoad -benchtime 1x -epochs 100 -window 60 \
        -shards 1536 -records 3750000 -page-records 16 -writes 14      # 11 records a page
        -shards 300 -records 3700000 -page-records 90 -writes 100      # 59 records a page

`-memory-mib` was 1536 before and 2100 after, since the node's share for the store rose from 40% to 55%.

| | 11 a page, before | after | 59 a page, before | after |
|---|--:|--:|--:|--:|
| A write on one replica, everything included | 10.5, 10.1 | 6.1, 6.4 | 13.0, 14.3 | 7.2, 6.8 |
| A popular record | 15, 20 | 10, 11 | 16, 20 | 16, 16 |
| A record at an older epoch | 237, 266 | 65, 71 | 298, 285 | 63, 65 |
| A range of 100 | 169, 235 | 256, 240 | 317, 217 | 246, 238 |
| Times each byte was written | 2.2, 2.1 | 1.5, 1.5 | 2.3, 2.3 | 1.6, 1.4 |
| Heap, MiB | 776, 797 | 1,230, 1,233 | 729, 733 | 1,072, 1,076 |

Writes were halved with large pages and not with small ones. **Ranges did not gain.** The rows for reads flatter the
old code twice: they run on a settled, warm database, and the new figures include hashing the page, which the read
path used to do afterwards. On clusters under load a value took 55 us before (full size) and 28 after (1,024 shards
on five cores). The same code's figures moved by a factor of two with the machine's other work.

## Pages are changed in place

A write copied its page, hashed all of it, and moved it in a table keyed by digest. With 60 records that was 7 us
of hashing and 3 of copying and collecting. Three designs were weighed on paper:

| Design | Against it |
|---|---|
| Immutable pages that keep their leaves | The copy grows by half, and is then the largest cost. |
| An immutable list of leaves over a shared, growing arena | Still a copy and three table misses, and no help with older epochs. |
| **One mutable sheet for each slot** | A sealed version's page may be gone by the time it is read. |

The third was built, because its drawback has a cure that also serves older epochs. Each record has the batch that
wrote it, and a sheet keeps the records that left it. An older page is the records alive then, gathered across the
sheets that it has split into. That logic may be wrong, after a merge or an abandoned batch, and it need not be right:
**what is recalled is hashed and compared with the slot**, and the disk answers otherwise. The price of that safety
is that no ordinary test notices a useless cache, so one test counts the reads that reach the disk.

An insert rehashes three leaves and all inner nodes. `page.Forest` hashes the trees of up to 32 pages level by level,
which fills the lanes that one page's top levels left empty. Together: 12.2 us a write to 8.9 with small pages, and
17.9 to 9.0 with large.

A read of one key first hashed its whole page, 6.7% of a node on 128 cores. It now takes the kept leaves, and rehashes
only its own cell and the nodes above. Ranges and hot shards, which serve every cell, still check every cell.

Only a shard that is led or read keeps replaced records and its step rows in memory, which is a third of them. At
first only reading switched that on, and most reads of older epochs in a short run still went to disk, because they
named epochs from before the shard's first read.

**The cost is memory**: 134 bytes a record with small pages, history included, where it was 80. The cliff is also a
little steeper. With a cache far too small, reading missing pages took 65 s against 52 for the same work.

## A value is one system call

A value that the cache lacked cost over 100 us, since Pebble opens an iterator on each level. That also kept level 0
shallow, and so compactions frequent. [storage.md](storage.md) had found that a value log saves little on writes, and
an engine of our own would have put durability at risk for an estimated 6 us a write. So Pebble stays the only
authority, and memory gets a hint: where in which table the value with a given hash lies. The bytes are read directly
and checked against the hash. A row still in the memtable is found by its exact key, which the sheet knows.

| Index | Its cost, as a share of flushes and compactions |
|---|--:|
| One table for the whole store | 45% |
| **One small table for each of Pebble's files** | 15 to 23% |

The first seemed simpler, and a look-up needs no key ranges. But every row of every compaction missed the processor's
cache twice, and it had to be rebuilt to grow. The second is built inside the cache, takes 9 bytes a row, and dies with
its file. The value cache was deleted.

## Compactions

Reads no longer pay for a deep level 0. At an eighth of the 128-core scale (`-shards 192 -records 2400000 -writes 110
-epochs 200 -window 150`, memtables of 32 MiB), sixteen flushes at once into a three times larger base level wrote
each byte 2.3 times against 3.2, and compactions took 21 s against 38. Memtables twice as large gave the same 21 s,
which we had not expected and did not explain.

That doubled the peak disk use of a load of pure overwrites, 6.8 MB to 13.3 in `TestDiskUseLevelsOff`, and the test's
limit was loose enough to pass it; its running time gave it away. Flushes are now an eighth of the size while half of
the tables is known to be garbage, and the peak is 3.1 MB.

The 30-minute run was less kind than these short ones. One node flushed 4,188 MiB and compacted 19,366, so **each byte was
written 5.6 times**. Its 95 flushes averaged 44 MiB, under half a memtable, probably because the checkpoint flushes once a
minute as well; the base level is sized for full ones. That is the next thing to try. The run also showed that Pebble's
estimate of compaction debt equals the size of a store with two levels, so the metric became the size of level 0.

## No gain, or not tried

- Prefetch instructions two pages ahead, in place of loads: Apply took 20.5 s against 20.9, and 9.5 against 10.2 with
  small pages, where the directory was also touched first. Only that last part was kept.
- Reading ahead in each table during a range: 204 us against 232. A range's rows lie in many tables, so it was dropped.
- Not built: keeping inner nodes. An insert leaves about two thirds of the lowest ones unchanged, an estimated 3% of a
  node with large pages, for more memory still. Nor was SHA-NI interleaved and compared with the sixteen lanes.

## The memory budget

A node had gone 4% over `--memory` in a preload. The cause was the build: with
cgo, which `go build` turns on wherever there is a C compiler, Pebble takes memtables and blocks from `malloc`, where
the runtime's limit does not see them. Peak resident MiB of three nodes with 768 MiB, preloading 1.5 million records:

| | With cgo | Without |
|---|--:|--:|
| Before | **779, 828, 822** | 693, 705, 720 |
| The limit lowered by the engine's share, and by more for overshoot | 692, 662, 618 | 648, 661, 661 |
