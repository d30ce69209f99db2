# Why recovery did not end at scale

## The problem

After a power cut at [the full size](where-the-time-goes.md#the-full-size-again), under 5% of the writes were late only after 145 s, and the slowest acknowledgement grew with the time since the cut, to 420 s.
On 10,200 nodes the shards were back after 46 s, and the writes never were: 87% stayed late while the servers were 40% idle.

We had blamed the nodes' checks. **The median node led all its shards after 35 s,** which is near [the floor](power-cut.md#the-problem) of 27 s. What lasted were five states that each kept themselves alive.
None shows on a few nodes with one client, which is all that earlier work could run.

| Seen in the logs | Cause | Change |
|---|---|---|
| Writes that were sent within a second of the cut were reported sealed, one or two a second, for seven minutes | [The client's inquiries](#inquiries) | They wait by node |
| A load machine sent a quarter of its bytes, and 57,000 writes a second as soon as its load ended | [Its streams queued behind one lock](#streams) | No stream waits, and a step visits only lanes that have writes |
| A tenth of the nodes served almost nothing and led nothing, and yet stayed full, one for 330 s | [A backup that lagged lost its aids](#a-backup-that-lags) | It keeps them, and stands by |
| All five sealers were full for 100 s. Notices came 0.5 to 0.9 s after the seal, and 40% of all batches missed it | [Not known for sure](#the-sealers) | Readers' loads of past epochs have a share, and no false caches are made |
| Slow nodes kept their 35 primaries until batches grew too old | [The planner excused them](#a-slow-node) | It does so only for a real cause |

## Inquiries

A write whose answer was lost is asked after. Each epoch began an inquiry for the writes that had fallen due. It asked each node once, and then shard by shard, and all inquiries shared eight turns.
With open writes in 8,192 shards the inquiries piled up, and the oldest got an ever smaller share. A node proves an outcome by going back along the shard's cuts, so each late request also read more of its disk.

Items now wait by the node that is to be asked, whenever they fell due. A backlog thus makes requests larger and not more. Each node has one request at a time, and 32 nodes are asked at once.
A case also ends 30 s after its request id has, however the requests fare. In the test, 300 shards took 301 requests, and now take under 60.

The TypeScript client took 301 requests in the same test, and now has the same rules. It was not timed under load.

## Streams

One goroutine in three cores may hand out results, and the others waited for that turn. Its holder needed the writer's lock for each write that was to be sent again. The writer's step held that lock for 3 to 5 ms in every 10, to visit 8,192 lanes.
So after a fault the readers queued, stopped reading, and were ended as silent. Until such a reader got its turn, its lane neither sent its writes nor gave them up.

Answers now go into a queue, and what has gathered is settled together. A step visits only the lanes in which writes wait, and a new map only those of the nodes that it takes a shard from.

To have 8,400 lanes on six nodes, we gave a test build a lane for each hash of a key. The client had two cores, and all servers were off for 15 s, or for 22 s at the highest rate. Each is one run.

| Writes a second | | Back to the usual times, after the return | The client's CPU meanwhile |
|--:|---|--:|--:|
| 3,000 | Before | 15 s | 0.7 cores |
| 7,000 | Before | 30 s | 0.9 |
| | After | 20 s | 0.8 |
| 9,000 | Before | **Not in 60 s** | 1.4 |
| | After | 25 s | 0.9 |

We did not time the three changes apart. With them and the new inquiries, 30,000 nodes had their writes back within the limit about 55 s after a power cut.

## A backup that lags

A full node's backups have no pages in memory, and live on [aids](aids.md). Without those they read and hash a page for each of 2,700 writes a second, which we put at 45% of a core where it was 10%. The stuck nodes read just that much: 20 to 37 MB a second.

- Aids were dropped after 6 s, even if their batch was there and waiting.
- The backup then took the missing aid for its sender's failure, and asked for none for a time that doubled up to 17 minutes.
- Late sealers began such rests on every node, since a seal that passes a batch by looks like the other backup's fault.
- Nothing told the other backup to attest first, unless the two differed much in how busy they were. After a power cut all are busy.

An aid now stays for as long as its batch waits. A rest for lateness grows to 16 epochs at most, and an overloaded node takes the shortest or none. A pulse says that its sender is **behind**, and the other backup then attests.

Four nodes had 11 million records each. Three shared half of a core, and the fourth had a tenth of another. Each is one run, with all four changes together.

| After a power cut | Before | After |
|---|--:|--:|
| Aids that failed | 427 | 57 |
| Until three quarters of the batches came by state diff again | 110 s | 70 s |
| Under 1% of the writes are late | 70 s | **80 s** |

So this shows that the rests are gone, and not that the limits return sooner. In the second run one node opened its store first, and led 18 shards of 40.

## The sealers

We have no profile of the full size's sealers after the cut. Three of them lost 20 to 50% of their two cores to the host even before it. These are the candidates.

| Candidate | Evidence | |
|---|---|---|
| False caches | A client's backlog at a starting node counted as a flood, so 22 ordinary shards got 120 to 128 caches each. Every node's notice then named every other node | [Mended](caches.md) |
| Loading past epochs for readers | On 10,200 nodes it took 0.17 cores after the cut, and the collector 0.24 where it had 0.09. A load yields, but its garbage does not | Readers may cause loads for a tenth of a core. Not timed at scale |
| Checking the share of the opening key | 13% of the profile, for five minutes | Left. It yields and rests already |
| Complaints and grants | With 8,192 shards on 40 nodes whose checks we slowed, a sealer took 0.22 cores and not 0.12, until the shards had primaries | Left |

To keep each epoch's sketch on disk would spare the loads altogether, for 130 KB an epoch. We did not build that.
We first had a busy node refuse a read that it could not take to its own files in time, and not pass it to a sealer. A hung disk looks the same, so that went out again.

## A slow node

`research/starts/slow.py` has four one-core nodes at 30,000 writes a second. One is then left 70% of the CPU that it was using, which is a machine at 70% of its peak that drops to half speed.

| | The slowest write in each run, s | Refused |
|---|---|---|
| Before | 7.2, 7.5, 7.2 | 14,000 to 26,000 |
| With the changes to aids, which these shards do not use | 6.2 | 7,800 |
| Its spare work waits, and no sender is slowed for it | 3.5, 3.0 | None |
| The same from a delay of 0.5 s and not 1 s, and only while few nodes are behind | **9.9**, 3.8, 3.9 | **106,000**, none, none |
| And a few reads do not excuse it | 3.7, 3.9, **4.9** | None |

A node's own shards are about half of its batches' work, so they stay nearly in time if the rest waits. Before, spare work went ahead once it was 1.2 s old, and the other primaries narrowed their windows for the slow backup.

**The run of 9.9 s was never relieved.** The slow node had reported that 173 reads a second overran it, their shard got a cache, and the planner judges no holder's pace for 24 s after that. It now waits only for 1,000 reads a second or more.

The planner also left alone any node that had a recovering peer, since it might be sending copies. After a power cut every node has one. A peer that only has checks left no longer counts. That is tested in the planner's model, and was not run at scale.

## The full size with these changes

**It still misses the limit of 90 s.** This is one run of 019b64c0. The hot shard's load was on, and transactions had just overloaded the registry, so it is harder than the run before.

| Seconds after the restart | 35 | 55 | 75 | 95 | 115 | 135 |
|---|--:|--:|--:|--:|--:|--:|
| Late writes, % | 81 | 87 | 52 | 24 | 13 | 5.9 |

The slowest acknowledgement no longer grew without end. It reached 88 s, and was then about 50. A sealer took 0.8 cores after 70 s, where it had taken 0.5, and a tenth of that loaded past epochs.

**The checks are short of CPU.** In the first minute the machines were 1% idle. The host took 16% of their time, and the kernel and the tunnels 26%.
Four nodes were profiled after 30 s. Their checks had 3 to 17% of a core, and **60% of that was the first touch of the cache's memory.** The read port had 38% of what the nodes used, for reads, refusals and inquiries.
The median node served 97 of its replicas after 100 s, and a twentieth of the nodes served under 30 even after 130 s. Lateness failed over 2,700 shards.

Two things are left to try. Neither shows on one machine, where fresh memory is cheap and no tunnel carries the refusals.

- **Keep no page while checks are urgent.** They would be over twice as fast. But each page is then read again, and writes find none in memory meanwhile.
- **Send no readers to a cache that has no pages.** Three shards had over 100 caches each at the start, and one starting node had its first pages of them after 36 and 121 s. We did not count the reads that went there.

## What stands in the way

- **A slow node's writes take up to 4.9 s,** where 3 are wanted. Its shards move after 8 to 10 s. A quicker failover would send their writes again, which costs as much, and would move 33 full shards for each hiccup.
- **A returning node needs 15 CPU-seconds before all its replicas count as copies.** The median machine had that after 25 s, and the slowest after 70. Hashing and reading are three quarters of a check, and near their floors.
- **A twentieth of the machines takes about 50 shards' quorums with it.** Each of 12 dead nodes has 12 peers, so about three pairs of them share some 17 shards each. The three survivors are the only sources, and send a shard in 2.5 s each.
  Only more peers for each node would shorten that, and [those make a loss likelier](placement.md).
- **The "200 shards without a third copy" had one.** Their learners stood by, and `shards_under_replicated` counts members. All had three copies after about 140 s, when the load had just ended, and the last eleven had waited for the node that stayed full.
