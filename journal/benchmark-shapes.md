# Measuring the dense, crowd and small-node shapes

v0.1.0 was measured with ample memory, large nodes and a few clients that batch, and it is fast only there. These are
the choices behind the other three shapes of [the manual](../docs/benchmarking.md).

**A sorted preload goes downwards.** In ascending order the store sees appends and packs each page full, so the run
would start by splitting every page, and a full-size shard would need 5,700 slots. Descending keys are cut evenly: the
median shard of 366,000 records used 4,052 of 4,096 slots. It works at 256 places at once, or one shard would take the whole load. v0.1.0
took 150,000 records a second this way, on three 8-core machines with ample memory. Popular keys are then scattered by a
multiplication, since neighbouring numbers share a page and would make the Zipf load cheap.

**The checker generates the preload again.** It held 24 bytes for each preloaded record, and a copy while judging.
Only a key that the run wrote, read or passed over in a range can be judged, so the preload is now replayed after the run and
only those keys are entered. The checks are the same. Memory still grows with the run, by 24 bytes an operation.

**A crowd takes turns.** Drawn at random, some of a publisher's writes fall within the client's wait for company, and share a request. In
turns, 1,000 publishers at 20,000 writes a second each send one every 50 ms.

**The file cache is limited from outside.** A control group is exact, but needs privileges, and differs between its two
versions. `scripts/watch.sh` counts a node's cached pages about once a second, and drops them all when the node and its cache are over the limit.
That is harsher than a control group on a store that needs the cache, and can be a second late, so the report gives the measured peak.

**Buffered writes are dear on virtual machines.** `dd` in 4 MB blocks, on each of three 8-core machines:

| Writes | MB a second | CPU-seconds a GB |
|---|--:|--:|
| Direct, 16 GB of zeros | 1,400-3,000 | |
| Direct, 1 GB of random bytes | 1,500-1,700 | 0.3-0.4 |
| Buffered | 185-250 | 4.1-4.2 |

## The file cache in the dense shape

A node's files are dropped from the kernel's cache whenever that and the node hold over 64 bytes a record.
