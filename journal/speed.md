# Speed: the bottlenecks, in the order they were met

The goal was 400,000 sealed writes a second on 128 cores, which leaves about 200 us of CPU for a write
over three replicas, reads included. The curve kernel, the opening terms, the store and the read path
have journals of their own. This one follows the whole system.

## 1. Reads that stray to a backup

The first run at 8,192 shards held 10,000 writes a second and collapsed at 20,000: reads timed out and
the servers spent 37% of their CPU in `Prover.versionFor`. Only a primary keeps opening terms ready. A
backup's first read of a shard derives them, about 5 ms, as much as a hundred ordinary reads. The client
hedged after 8 ms and then shunned the loser, so a busy moment sent reads to backups, which made every
node busier. It took three attempts to end this, and the first two looked sufficient:

| Change | Result |
|---|---|
| Hedge after 50 ms, not while the node answers others; one derivation at a time on a node | Held 60,000 writes a second on 24 cores. At 85,000 one stall was permanent: waiting derivations held all connections, and reads fell from 21,000 to 60 a second. |
| Refuse when 24 reads wait for terms | With batched reads, 4 requests from each of 5 clients were all stuck behind the lock, below that limit. Reads collapsed after 20 s at 300,000 writes a second on 128 cores. |
| Hedge only after 200 ms of silence from the node, or 3 s | No collapse and no refusal at 300,000 or 400,000. |

The wrong guess was that hedging is harmless if it is limited to one read in twenty. That holds when
replicas are equal. Here one in twenty at a hundred times the cost is five times the load. And after
400 ms the old client hedged outside its budget, which is what made a stall permanent.

Keeping all three replicas warm would remove the asymmetry, at 28 us instead of 2.3 for each changed
slot on each backup. That is a quarter of the whole budget, so it is done only for shards that are read much.

## 2. Two wrong answers that only load showed

The first overloaded run counted 3.3 million wrong answers. The checker was suspected first, and was
right: a read whose deadline arrived as a reply returned an empty answer and no error, which for a range
means "no records from here to the end".

On 16 machines, 1,549 healthy replicas declared themselves damaged in a minute. A read looked for a step
that was not committed yet, and then asked whether the store should have had it; by then it did. The
simulation cannot see this race, since it runs a job's steps without interleaving them.

## 3. The store, then memory

With the curve kernel in, a profile on a crowded machine (316 us a write) put the store first: 135 us to
read a value, and 25 us a write in page-cache misses. A value cache and a larger page cache followed.

Fresh memory is dear in these virtual machines: touching a new gigabyte took 0.7 to 4.3 s. With the
collector at 400%, a node with 3 GB live grew to 16 GB and paid for all of it, while collection itself was
2% of its CPU, so it went back to 100%. Huge pages for the heap halved `Store.Apply` in one pair of
profiles (14 to 7 s), but the store had changed too and the total did not move (2,612 and 2,487 writes a
CPU-second), so that gain is unproven.

## 4. When batches close

A write waits for the next close, the seal and the notice, and the limit is 3 s with 2 s epochs. One batch
an epoch would be cheapest, but all curve work would have to fit in the last 0.8 s. So there are three, at
10%, 47% and 72% of the epoch, the last being the shortest. That predicts a worst case of 2.56 s plus the
notice's delay; the measured p99 is 2.7 to 2.9 s. No other schedule was measured.

A round's batches all arrive at once, so curve work starts on one core and gets another for each 50 ms that
it waits. An execution trace at 250,000 writes a second showed no goroutine runnable for more than 12 ms.

## 5. Where the time goes now

Three machines of 8 cores, 60,000 writes a second, 15 records a page: 170 us a write in the nodes' profiles.

| Part | us a write |
|---|--:|
| Reads, a quarter of one for each write (openings 20, pages and values 15, ranges 7, HTTP 14) | 61 |
| The primary's opening terms | 40 |
| Applying batches on three replicas, page hashing included | 25 |
| Commits, flushes and compactions (32 once compactions have caught up with the load) | 13 |
| The backups' commitments | 6 |
| The event loop, Go's scheduler and the rest | 25 |

At 100 million records and more, pages hold 60 records, hashing takes 14% of a node and compaction 12%, and
a sealed write costs 220 to 280 us. That, and the read tail, are why 400,000 is missed. The read tail is not
explained: it is not Go's scheduler, and it varies from 27 to 80 ms between half-minutes of one run. The test
network's single-threaded tunnels and the hosts' other tenants are suspects, not findings.

What to try next: keep a page's inner hashes so that a write rehashes a path; run curve work and compactions
at a lower kernel priority than reads; keep values out of compactions for inserts, which are 70% of the load.
