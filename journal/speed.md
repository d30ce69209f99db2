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

Batches first closed three times an epoch, which spread the curve work and paid each batch's fixed costs three times.
A node now closes one when the work fits ([batch-schedule.md](batch-schedule.md)).

## 5. CPU, everywhere at once

At this point 128 cores gave out near 390,000 writes a second. On three machines of 8 cores, with 15 records a page,
a write cost 170 us in the nodes' profiles, and 220 to 280 us with 60 records a page.

| Part | us a write | Where it went next |
|---|--:|---|
| Reads, a quarter of one for each write (openings 20, pages and values 15, ranges 7, HTTP 14) | 61 | [read-path.md](read-path.md), [http.md](http.md) |
| The primary's opening terms | 40 | [opening-terms.md](opening-terms.md) |
| Applying batches on three replicas, page hashing included | 25 | [pages.md](pages.md) |
| Commits, flushes and compactions (32 once compactions have caught up with the load) | 13 | [storage.md](storage.md) |
| The backups' commitments | 6 | |
| The event loop, Go's scheduler and the rest | 25 | |

No part was large enough to be the answer, so each was redesigned on its own. After that, 16 machines sealed 418,000
writes a second with their nodes at about 45% of the cores, and 140 us a write. Only the reads' p99 missed its limit:
56 to 74 ms, against 25.

## 6. The tail of reads

### Kernel priorities

Our guess was that reads wait behind curve work. On one core with three nodes and 2,400 writes a second, one run each:

| Bulk jobs' threads | Read p99, ms | CPU-seconds |
|---|--:|--:|
| As all others | 16 | 8.1 |
| Nice +10 | 16 | 8.1 |
| `SCHED_IDLE` | 28 | 11.7 |
| `SCHED_BATCH`, and 0.3 ms time slices for the others | 26 | 9.3 |
| Nice +10 and the short slices | 17 | 9.9 |

So on one core it gained nothing. `SCHED_IDLE` was worse, and once gave 205 ms; we think that the runtime's other threads
spin while they wait for the starved one. On three machines of 8 cores at 85,000 writes a second, each machine ran another
policy at the same time, and the policies then changed places. This is the p99 of a trivial HTTP request:

| Policy | First run, ms | Second run, ms |
|---|--:|--:|
| None | 11.1 | 19.8 |
| Bulk jobs on 6 of the 8 cores | 10.9 | 13.5 |
| Nice +7, short slices for the others, and three more threads | **7.3** | **12.7** |

We kept the last, at nice +5 so that another program on the machine cannot starve writes as easily. It was a small part
of the answer: inside the node, a read's p99 was already under 1 ms.

### Memory given back

A bare TCP echo between the same machines had a p99 of 22 to 33 ms under that load, so most of the tail was outside our
process. We blamed the test network, which was half right. With no server running, writing and syncing files disturbed
the echo little, but it stalled for up to 270 ms after a large process exited, and up to 90 ms after files were deleted.
Sampling the kernel's counters at each stall showed why. The virtual machines hand free memory back to their host, and
their network stands still meanwhile, about 0.4 ms for each megabyte. A compaction ends by deleting gigabytes of tables,
and so frees their file cache.

| Obsolete tables are deleted | On 3 machines: MB handed back in 25 s | On 16 machines at 460,000 to 470,000 writes a second: read p99, ms |
|---|--:|--:|
| At once | 42 to 714 | |
| At 128 MB a second, by Pebble's own pacing | 0 to 376 | 21 to 74, over five load machines and three runs |
| As fast as new tables are written (`engine/trash.go`) | | 13 to 30, over eight load machines |

The last step is confounded: it came with three more load machines and a cheaper way to read values. A load machine's own
tunnel matters, since the slowest of them always had the slowest echo too.

### Compactions against rounds

The first run of five minutes then held for three. After that acknowledgements took up to 15 s and 0.2% of all requests
were refused. Some disks had filled, and batches missed their seal while compactions ran on four threads at the same
priority as the round. Compactions now yield to rounds and use two threads, and a round plans to fill 55% of its time,
not 70%. With a smaller opening key to leave room on the disks, the next run refused nothing.

## 7. What is left

On 128 cores the reads' tail now breaks first, at about 450,000 sealed writes a second, and CPU near 530,000. In five minutes
at 410,000 the p99 of ten-second stretches rose from about 12 ms to between 20 and 80 after the second minute. We think that
is the first large compactions, but did not confirm it. In a node's profile at that rate, shortly before the store's last
changes, a third went to serving reads, a quarter to moving commitments and their terms, and a sixth to applying batches.

With 3,000 small nodes a write costs about six times as much ([scale.md](scale.md)).

## 8. The hosts

The last measurements of `8627fbd` looked like a regression: 4,695 writes for each CPU-second on one machine, and on 128 cores 2.2% refused
where `5d1f2d1` had refused none. We ran the earlier commit `355b710` on those same 16 machines, and it refused 1.6% within 90 s. In alternating
runs on one machine the new commit was 6% better. Then we ran `8627fbd` again the next morning, unchanged:

| | Evening | Next morning |
|---|--:|--:|
| One machine, sealed for each CPU-second | 4,695 | 9,202, 9,254, 8,713; within the hour 6,939, 6,640, 5,518 |
| 128 cores, the same | 5,300 | 8,300 |
| 128 cores, reads over 25 ms | 2.6% | 0.17% |
| Hot shard, read p99, ms | 11.6, 10.4 | 2.2 |
| Mirrors carry 150,000 single reads, from second | 11, 10 | 5, 5 |

Stolen time explains only the worst runs. It was 0.5 s of all cores in a whole run at 9,200, 1.5 to 2 s at 6,800, and 39 s at 5,518. The rest is
probably other tenants on the same cores' second threads and caches, which a guest cannot see. So a CPU-second is not a fixed amount
of work here, and only figures taken in turns can be compared. The manual lists every run of the last commit, not the best.

Section 7's order of breaking may have been the hosts' too. That morning 534,000 a second held for 20 s, and at 656,000 reads and writes broke together.
The last step was meant to offer 900,000, but one load machine missed its start.

**We had flattered ourselves against etcd.** Our comparison used etcd 3.4.16, measured at another time than our own runs, and found it 1.35 times ahead
in batches. We had taken 3.7.4 to be 10 to 15% faster, from runs on a crowded machine. Taking turns with ours, 3.7.4 is 2.3 to 2.8 times ahead. We did
not separate the version from the hour. Twice the best alternative is thus far from reached against a store that proves nothing.

**A failover run measured the disks.** We killed a machine after all the rate steps, at about 230 million records, and 2.7% of the writes failed. The logs
showed compactions taking the last free byte of the 24 GB disks for half a second at a time, and one sealer on such a disk exiting and coming back.
No answer was wrong. On a fresh preload the same fault refused nothing. The node's reserve stops batches but not compactions, and we left
that: it is compactions that give room back. The manual now says how much room to leave.

**Restarting 30,000 stand-ins** took 39 s, where we had seen 12 to 22. Three more restarts took 25 to 38 s, and three of `355b710` 24 to 39, so this
is no regression. The first root came later in two of the three, after 19 and 23 s against 11 to 13. We do not know why, nor why the earlier runs were quicker.

**The 30-minute run** had a read p99 of 25.4 and 25.9 ms and about 4,200 writes for each CPU-second, where `84f739b` had 14.3 ms and 5,621. The rise
began as the nodes reached their budget, so we suspected the new shrinking of the page cache. Two clusters of `8627fbd` and two of `355b710`, which lacks it,
then ran side by side for four minutes with budgets of 1,792 MiB. They gave 3,830 and 3,734 against 3,742 and 3,770, and reads of 39 and 40 ms against 36 and 39.
So it is not that. We did not run `84f739b` beside them. A first try with 7 million records told nothing: on three cores, the unpaced preload gave up under both commits.
