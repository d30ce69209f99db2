# Toward 3 billion records

The plan is 3 billion records in 8,192 shards on 256 cores, with 200,000 sealed writes a second and a hot shard. **It has not been run, because no
rehearsal passed.** With the same records for each machine, the limits hold at 62% of the load. No run had a wrong answer or a violation.

A machine's disk held 24 GB whatever its cores, so the nodes had to be one-core machines: 240 of them, with 37.5 million records each. These were virtual, and their
network ran through tunnels on the same core. The same load took 25% of the fastest and over 90% of the slowest.

## What broke first

| Found | Change |
|---|---|
| With pages of 128 records a shard of 366,000 uses 4,052 slots, and the planner splits at 3,584. Every shard would have split | The shape has pages of 160. The median shard then used 3,230 slots |
| The key is 25.8 GB, not 23. `init` filled the disk after 39 minutes of CPU time, 89 slices short | It now refuses at once. We made the key in a memory file system |
| The checker went through the preload three times on one core, once of them inside the wait for the start | The preload has sixteen lanes, and that pass comes before the wait. Judging 150 million records took 80 s on 4 cores, in 1.3 GB |
| A load machine of two cores could not send 5,800 reads a second, which looked like slow servers | One core for each 1,250 reads a second |

The real key took 289 s to make on 8 cores, and 287 s to copy from there to five one-core sealers, 15.5 GB each. No node need be running meanwhile.

## The preload

**The roofline.** A sorted record cost its three replicas 23 us. In that flat profile hashing was 3 us, copying and clearing 4.4, system calls 2 and the
collector 1.8. We estimate that hashing, encryption, sockets and disk cannot go below 9 us. So 43,000 records a second for each core were there to be had, and we got 8,000.
The gap was idle time.

| Cause | Change | Gain by itself |
|---|---|---|
| `bench` sent groups that spanned all nodes and waited for the slowest, to half of the shards at a time. Cores were a third busy | Room comes back write by write, and a sweep puts up to 1,024 neighbours at a turn | 8,000 to 12,800 a core, on 15 machines |
| A signature's path was 192 of a write's 490 bytes on every link, and 13 hashes on every replica | A path is told from the one before, and stops climbing where it joins that one | A proof in a run of neighbours takes under 48 bytes. Its check went from 1.35-1.58 us to 1.05-1.36 |
| A one-core node's window stopped at 16 MiB, once decoded writes counted against its limit | The limit for each core is doubled. Memory still bounds it | 28,000 to 47,000 a core on one machine, in one pair of runs |

With the first two, and the work on [flow control](flow-control.md), 24 machines took 300 million records in 725 s: 17,200 a second for each core. The third has not run on
many machines. There the slowest machine sets the pace, and one at a third of the others' speed was repaired 400 times in three minutes.

Three nodes of one thread each took 2.4 million records, in turns with v0.1.0, which signs nothing. The machine had a load average of 20 to 50. Thousands of records a second:

| | For each node, v0.1.0 | Now | For each server CPU-second, v0.1.0 | Now |
|---|--:|--:|--:|--:|
| `bench --sorted` | 40, 41, 37 | 58, **37**, 47 | 38, 45, 39 | 51, **42**, 47 |
| `import`, random order | 33, 12, 33 | 43, 26, 40 | 32, 23, 40 | 35, 32, **35** |
| `import`, sorted | 40, 36, 40 | **33**, 36, 40 | 48, 50, 50 | 48, **46**, 50 |

A sorted file is cheapest for the servers, but reaches only two or three shards at a time, so more machines would not make it faster. We did not change that.

## The rehearsals

Each had five one-core sealers, splits and mirrors on, and clients that wrote to all keys. Shares are of operations past their limit, which allows 1%, after the first 20 to 120 s.

| Build | Nodes, records | Sealed/s | Hot reads, writes/s | Median machine busy, and stolen | Late acknowledgements | Late reads | Late hot reads |
|---|---|--:|--:|--:|--:|--:|--:|
| `1fe0768`, 130 s | 15, 188 million | 13,000 | 5,800, 1,000 | 69%, 8% | **8.9%** | **4.1%** | **14%** |
| `35e4f70`, 240 s | 24, 300 million | 20,900 | 5,000, 530 | 71%, 7% | **4.8%** | **3.1%** | **4.9%** |
| The same, 300 s | 24, 305 million | 13,100 | 5,000, 530 | 56%, 2% | 0.24% | 0.60% | 0.92% |

The first gave every machine what one of 128 mirrors would get. The others give it the mean, since the hot keys split over two shards or more. Their hot primaries therefore had half of their real writes.
Nor does a rehearsal show the cost of having about 140 peers and not 23, so the real run will be dearer.

At the full rate a node's process took 42% of its core. A fifth of that was applying writes, mostly in reading pages, of which most came from the disk; a sixth was
commitments, and three tenths were reads. The tunnels took about 20% more of the core. We guessed that stolen time came from other tenants, but it followed our own load: 2% at the lower rate.

**The median machine has room, and the slowest quarter has none.** Those were 83 to 99% busy, and the planner took their primaries, which then cost other nodes their terms. So a
machine must do about 1.6 times as much to pass, and twice as much to pass with room. By the same ratio, 390 such machines would do it today.

Every run missed all the limits in its first 20 to 60 s, even on warm nodes after a pause of 25 s. The mirrors had gone, and most machines copied the hot shard at once, at 12 MB a second. The real
run would have half of its machines do so for each hot shard.

At 10 million records, three one-core machines with a node and a sealer each kept the limits for 330 s at 950 sealed writes a second, a third busy. [sizing.md](../docs/sizing.md) has both sizes.

## Faults

| Build and load | Restart after 30 s | Wipe | Late acknowledgements meanwhile | History |
|---|--:|--:|--:|---|
| `089a515`, half the rate, 14 nodes | 101 s | 363 s | 8.6% | 23,963 sealed writes, 101,747 proofs, 27 shards recomputed; 0 violations |
| `35e4f70`, the full rate, 24 nodes | 71 s | Not seen to end: 20 of 82 shards after 130 s | 6.3% | 7,985 sealed writes, 36,911 proofs, 13 shards recomputed; 0 violations |

Both runs also killed the leading sealer, and `bench` saw no root gap over 3 s. In two of its four runs, one of them without a fault, the recorder saw a gap of 7 to 9 s; we did not find out why. During the first, one machine was really lost. Its 105 shards were
copied anew in under five minutes, in which 6 to 25% of the acknowledgements were late.

## Questions for real machines

1. Do the scripts work as written, with the real key? Where does a one-core machine's time go in the preload and under the load, and how unequal are such machines?
   Eight nodes at full density can tell.
2. Do 24 nodes keep the limits at a tenth of the load, with the faster store, and what do the faults cost?
3. Does the search for the plain shape's highest rate work as scripted, and how many cores does its load need? Five machines of four cores can tell.
4. Do 20 nodes do as well, from an empty registry and with no restart before the load? That would make 200 at full size.
