# Toward 3 billion records

The plan is 3 billion records in 8,192 shards on 256 cores, with 200,000 sealed writes a second and a hot shard.
**[The second run](#the-second-run) at that size kept the service limits for ten minutes, after a first minute that missed them.** [The first](#the-first-run) missed on reads.
**[The third](#the-full-size-on-slower-machines), of the newest code on slower machines, carried the load and missed every limit.**
None regained the limits after [a power cut everywhere](#the-third-faults) under load.
This page begins with the rehearsals at a tenth of the size. No run had a wrong answer or a violation.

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

## With the faster store

We had four questions that one machine could not answer.

1. Do the scripts work as written, with the real key? Where does a one-core machine's time go, and how unequal are such machines? Eight nodes at full density can tell.
2. Do 24 nodes keep the limits at a tenth of the load, and what do the faults cost?
3. Does the search for the plain shape's highest rate work as scripted, and how many cores does its load need? Five machines of four cores can tell.
4. Do 20 nodes do as well as 24, from an empty registry and with no restart before the load?

Every figure below is from a single run on virtual machines. Their speed differed twofold, the host took up to 40% of one for half a minute at a time, and their tunnels took 10 to 20% of a core.

### Three faults of our own measuring

- **The sampler was part of the load.** `watch.sh` asked the kernel every second which pages of the store were cached, which took a fifth of a core for 5 GB. A node has 14 GB and one core.
  We do not know how much of the first rehearsals' miss that was. On real machines it now reads only counters.
- **The recorder's unexplained root gaps** are most likely from before it began. It asks for the root before each one that it fetches, and so walks back through the log. One showed 15 s for a restart three minutes earlier.
- **A load machine's own stalls count as late reads.** One of two cores, 55% busy and 9% stolen, saw 1.8% of the hot reads late while an idle one saw 0.2%. Reports now show those machines too.

We had also feared about 140 peers for each node. A new registry gives it 12 at any size, so in that a tenth is like the whole.

### What comes first

| | Before | Now | What changed |
|---|--:|--:|---|
| One slice of the key, ms, in turns | 275, 344, 358 | 200, 230, 242 | Reading the whole table for each secret digit was 37% of the work. It uses vector instructions |
| Copying 77 GB of key to five sealers, s after `init` | 287 | Under 10 | They copy each slice as it is made. Making all 25.8 GB took 502 s on 8 cores, before the row above |
| Preload, records a second for each core | 17,200 | 31,100 on 8 nodes; 20,200 on 24 | Mostly cheaper writes, and no sampler. On 24 the load machine had 512 MiB under way, and the nodes were half idle |
| The same with 1 GiB under way | | 32,100 on 20 | |
| Judging a run | 80 s for 150 million records, in 1.3 GB | 52 s for 300 million and ten minutes, in 1.3 GB | A sorted record's number follows from its key, so only those that the run met are made again |
| Load cores in use for 31,000 writes and 7,750 reads a second | About 6 | 1.3 | The client's cheaper reads and writes. Give it three times that, for its tail |

A load machine's checker has a tenth of the full run, which is what it had here. The seven multiples of each base could still share their doublings, for perhaps a fifth of the key's time. We did not build that.

The preload is at three quarters of its old roofline. A node's process spends 4.3 us on a replica's record, in a flat profile, and the machine as much again on tunnels, disk and its host.
The slowest machine still sets the pace, until the planner has taken replicas from it: one ended with 21 million records where most had 48.

### The load

Each run had five one-core sealers. Shares are of requests past their limit, which allows 1%. The hot shard had 1,700 reads and 300 writes a second on 8 nodes, and otherwise 5,000 and 1,000.

| Nodes, records | Start, length | Sealed/s | Median machine busy, and stolen | Late acknowledgements: first minute, later | Late reads | Late hot reads |
|---|---|--:|--:|--:|--:|--:|
| 8, 100 million, the old store | Warm, 150 s | 7,050 | 51%, 8% | 0.96%, 0.09% | **1.3%**, 0.68% | **2.2%**, 0.73% |
| The same, the new store | Cold, 150 s | 6,835 | 49%, 7% | **10%**, 0.08% | **8.5%**, 0.20% | **9.4%**, 0.69% |
| 24, 300 million | Cold, 600 s | 20,338 | 34%, 5% | 0.17%, 0.10% | 0.44%, **1.4%** | **3.6%**, **4.7%** |
| The same, with mirrors | Cold, 240 s | 20,343 later | | **11%**, 0.25% | **15%**, 0.98% | **18%**, **2.6%** |
| 20, 300 million | After the preload, 600 s | 20,339 | 45%, 4% | 0.38%, 0.14% | 0.84%, 0.19% | **6.6%**, 0.65% |

**In the last row the registry load kept every limit, in its first minute too. The hot shard missed:** 1.25% of its reads were late over the ten minutes, half of those in the first.
Its history of 26,551 sealed writes and 159,430 proofs had no violation. The fullest disk had 7.5 GB left, and one node's resident memory passed its budget of 3 GiB by 7%.

In the third row late reads stayed near 0.5% until a burst in the last 90 s, which neither the hot load nor any server's stolen time showed. We suspect the load machine, which was not yet sampled.
A write there read 6.3 KB from disk and wrote 3.3, where the first row's read 35 and wrote 4.8.

| What broke | Change |
|---|---|
| After a restart no shard had terms until a write or read came, and then made them twice. Nearly all writes were late for 10 s | Idle primaries make their terms. The third row has that |
| Three members served the hot shard, two of them 80% busy, beside idle machines. Only a shard that had mirrors got more for ease | Busy members get the first ones too |
| A cold primary was overrun by 346 reads a second. The load had only just begun, so every machine looked idle, and all 21 copied both hot shards. Most writes were late for 15 s | A large shard is copied by a sixteenth of the machines at a time, unless the counted reads need more. Only the last row has that |
| Primaries piled up on a few nodes | See [capacity.md](capacity.md#when-many-nodes-are-slow) |

### Faults at the full rate

On 24 nodes, with clients that retried for two minutes. Three histories with 55,000 sealed writes and 335,000 proofs had no violation.

| Fault | Slowest write | Longest root gap | Late acknowledgements | Three copies |
|---|--:|--:|--:|---|
| One node and the leading sealer lose power for 60 s | 9.5 s | 2.3 s | 0.9% | 95 of 102 shards after 170 s, when the next fault came |
| Two machines are destroyed | 23 s | 2.4 s | 3.4% | 195 of 202 shards after 204 s |
| All lose power for 10 s, and one more stays off | 132 s | 20 s | **79%** | **Not seen** |

Roots and the first reads came 10 s after the power. **The limits had not returned 140 s later**, with an eighth of the machines gone, and 4 shards still lacked a quorum. Three things were slow.

- Nodes load their shards in 30 s when idle, and took about 80 s under the clients' retries. Reads took two fifths of the process, half of that to derive terms. This is open.
- A node that was away for a minute needed about 190 s, since catching up reads the whole of each shard. This is open.
- All 194 learners that stood by were dismissed, and their copies made again. Our first guess, that they were only late in starting, was true of a model and did not mend it on the machines.
  A loading node fails over shard after shard, so it counted as down for a minute. A learner that answers is now kept.
  On 20 nodes, 41 shards had such a copy before a full stop, and as many once the nodes had loaded. There too the limits had not returned after two minutes.

A power cut dropped what was not synced of the WALs, the keepers' marks and the sealers' logs. The stores were too large for the disk on which it did so, and for them it was only a kill.

### The plain shape

Five machines of four cores had 1,280 shards and 15.6 million records, and rounds of 30 s. They kept the limits at 63,100, 89,600 and 110,700 sealed writes a second, the last with 0.76% of the reads late
and the machines 55% busy. At 142,100 they were 70% busy, and 5% of the reads were late. In proportion, 128 cores would seal 708,000.

### What we expected of the full size

That 200 nodes of one core would do, that 128 cores would seal 708,000 in the plain shape, and that only a hot shard's first half minute would miss. The first two were wrong.

## The full size

These questions need many machines, and were written before any started.

1. Do 240 one-core nodes and five sealers keep the limits for ten minutes with 3 billion records in 8,192 shards, 200,000 sealed writes a second and a hot shard at 50,000 proofs? What do the sealers cost there?
2. What do the three faults cost at that size, and does an independent record show any violation?
3. What is the plain shape's highest rate on 128 cores?
4. After the first run: do the limits hold once reads leave stalled mirrors and the planner moves fewer primaries? Does the registry come back from a full power cut, now that sealers answer cheaply for past epochs?

Every figure is from one run, on virtual machines as before. Shares are of requests past their limit, which allows 1%.

### The first run

It had commit `28152d26`, 240 nodes of one core and five sealers of three. The key took 391 s on 8 cores, and the nodes 80 s more to fetch their slices. Ten load machines put 3 billion records in 586 s.
The hot keys were 264,000 of 366,000 records, which had split in two shards with the same three members. All load began in the same instant.

| | A second | Late acknowledgements: first minute, later | Late reads | In all 600 s |
|---|--:|--:|--:|--:|
| The registry load | 203,360 sealed, 55,000 reads | **2.5%**, 0.22% | **3.6%**, **1.02%** | 0.44%, **1.28%** |
| The hot shard | 945 sealed, 49,956 reads | **23%**, 0.27% | **30%**, **3.2%** | **2.4%**, **5.8%** |

**It carried the load, and missed on reads.** No root gap was over 2.7 s, no answer was wrong, and the history had no violation. The median machine was 49% busy, of which the node took 27%.
That is 280 us for each write, with its reads, and three times what a large node needs: a batch has about 30 writes. Reads were 27% of a node's profile, commitments 14%, applying 8.5% and system calls 14%.

| Found | Change | Gain by itself |
|---|---|---|
| Hot reads were late twice as often as other reads of the same machines. They waited 200 ms for a stalled mirror, since hedging had once [made three full members worse](hot-shard.md#wrong-guesses) | With 12 mirrors or more, a read avoids one that is slower than its neighbour, and hedges as any other does | See below |
| Turning hot moved 1,200 primaries in 15 s. Mirrors counted as slow, and stayed 99% busy without them. A split of the hot shard moved 600 | Holders are not judged for 12 plans after either event | 676 moves to at most 20, in the planner's model |
| The second wave of mirrors came 9 s after the first served | A wave that was held back comes once most holders are overrun | Three epochs sooner, in the model |
| After a fault 15 primaries moved each second, for minutes. Four in five spells of slowness ended within 8 s, and a node that had just gained four primaries was five times as likely to be next | A node that leads gigabytes is first watched for up to five plans. One that is truly slow is relieved 10 s later | A spell of 8 s moves none, in the model |

Four more clients read one hot shard side by side, four times, while the registry recovered from a fault. These shares of their reads were late.

| Neither | Avoiding | Hedging | Both |
|--:|--:|--:|--:|
| 5.5, 5.4, 4.8, 3.1% | 4.2, 3.2, 3.2, 1.9% | 4.2, 3.6, 3.3, 1.1% | 2.4, 2.3, 1.5, 0.8% |

Four equal clients differed by up to 30%. **Our first guess was wrong.** A mirror's trace showed reads waiting for an epoch, and a busy client's keys share 32,768 floors, so we told them apart with a filter (`ad29f086`).
Four load machines with it and four without had as many late reads, and we took it out. The waits in the trace were probably the recorder's, which asks for future epochs on purpose.
Our first rest for mirrors counted epochs, so interim seals ended it early, and 900 primaries still moved.

### The first faults

They ran on the same nodes, under both loads, with clients that retried for two minutes. The sealers had the first changes to the planner. A third machine was lost while it caught up, and we do not know why.

| Fault | Slowest write | Longest root gap | Late acknowledgements | Three copies |
|---|--:|--:|--:|---|
| 12 nodes and the leading sealer lose power for 60 s. 34 shards lose their quorum | 71 s | 2.5 s | 2.6% | All but 21 of 1,219 shards after 270 s |
| Two machines are destroyed | 20 s | 2.7 s | 1.2% | All but 8 of 222 after 113 s. Then a returned node ran out of disk |
| All lose power for 10 s, and 12 stay off | **155 s** | 21 s | **56%** | 131 s after those had returned |

Roots and the first reads came 18 s after the cut, but **99% of the reads only after 233 s, and the limits never returned**. The history had 44,587 sealed writes, 3,637 transactions and 311,927 proofs, and no violation.

**The sealers collapsed, which no rehearsal could show.** Their cache of past epochs is bounded by shard numbers. At a tenth of the size it holds the whole window, and here 21 epochs of 150. Restarted nodes asked about all of them,
each miss loaded a whole table under one lock, and 8,000 calls waited at each sealer. Those filled the places for calls, so requests for the map and the status failed for two minutes.

| Option | Why not |
|---|---|
| Cache the whole window | 1.2 to 2.4 GB here, and eight times that with the most shards |
| Refuse requests that would wait | The map would be served, and the old epochs not |
| Store every shard's opening | A new format, and each sealer would open all shards in every epoch |
| **Keep the sums above the last level, and where the file has each 16 shards** | Chosen. It takes about 0.2 MB for each epoch that was once loaded |

One shard of such an epoch now takes 0.12 to 0.16 ms, where loading it takes 49 to 67.

### What the sealers cost

With all 8,192 shards changing in every epoch, and 240 nodes:

| | Cores | Resident memory | Sent | Garbage |
|---|--:|--:|--:|--:|
| The leader | 0.50 | 0.83 GB | 7.6 MB/s | 94 MB/s |
| A follower | 0.25 | 0.68 GB | 2.7 MB/s | 49 MB/s |

Each also had 15.5 GB of key and 425 MB of tables. A quarter of the leader's time went to its connections, 18% to its loop, and 10% to checking terms. So we gave them two cores in the second run, which was enough until [all restarted under load](#the-second-faults).

### The plain shape on 128 cores

There were 32 machines of four cores, five of them with a sealer, 100 million records, and 32 load machines. **No rate kept every limit.**

| Build, length | Offered | Sealed/s | Late acknowledgements | Late reads | Refused | Median machine busy | For each CPU-second |
|---|--:|--:|--:|--:|--:|--:|--:|
| `ec13d146`, 24 s | 800,000 | 647,000 | **44%** | **12%** | **7.1%** | 79% | 10,300 |
| | 844,000 | 696,000 | **39%** | **7.6%** | **5.4%** | 79% | 11,000 |
| | 1,200,000 | 575,000 | **88%** | **62%** | **36%** | 81% | 8,200 |
| | 400,000 | 362,000 | **1.05%** | **1.6%** | 0 | 53% | 8,100 |
| | 500,000 | 449,000 | **4.1%** | **2.5%** | **0.25%** | 65% | 8,000 |
| | 600,000 | 522,000 | **17%** | **5.4%** | **2.4%** | 73% | 8,800 |
| The same afresh, 300 s | 450,000 | 405,900 | 0.84% | **1.8%** | 0.075% | 53% | 9,300 |
| About `f656d8c5` afresh, 300 s | 360,000 | 326,200 | 0.05% | **1.3%** | 0 | 44% | 9,300 |

The rehearsal on five machines had promised 708,000. Among 65, some were always losing 20 to 60% of their time to the host, for tens of seconds each. At the peak a node got half of its machine, and tunnels and the virtual disk over a quarter.
For a minute of the last run, the load machines also timed bare TCP handshakes with the nodes. Of those 0.49% took over 25 ms, against 1.2% of the reads. Three starved load machines had most of both; on the other 29 it was 0.09% against 0.6%.
So the hosts explain the miss, but not all of our tail.

One fault was ours. The preload left some nodes with no primaries and others with half as many again as their share. A slow node then stayed 95% busy for 45 s, because its backups, 26% busy, were at their limit of a quarter over the mean.
A node that is at most 35% busy now takes half. Only the last row has that.

**Transactions.** After each long run came 30 s of 10,000 a second, with four keys each. The target is a p99 of 4.5 s. The first had **7.3 s** and refused 0.3%, and the second had 3.05 s and refused none.
In the first, lateness grew steadily on nodes that were 7% busy. We suspect that one stalled epoch cuts a node's budget for parts to a third, from which it needs ten epochs to recover. The simulation has since [shown that, and it is fixed](transactions.md#a-stall-is-not-an-overload).

### The second run

It had 246 nodes of one core and five sealers of two, on new machines. The key took 430 s, and 16 load machines put the records in 505 s. This time the hot keys began in one full shard.

| Build | Stretch | Sealed/s | Late acknowledgements | Late reads | The hot shard's late acknowledgements | Its late reads | Refused, of the registry load |
|---|---|--:|--:|--:|--:|--:|--:|
| `915180ee` | The first minute | 196,282 | **6.7%** | **4.2%** | **41%** | **41%** | **1.2%** |
| | 148 s more, when we stopped it | 204,134 | **1.5%** | 0.68% | **2.1%** | 0.53% | 0 |
| `d111e696` | The first minute | 195,732 | **2.1%** | **3.8%** | **29%** | **22%** | **0.31%** |
| | **The next ten** | **204,175** | 0.37% | 0.78% | 0.47% | 0.46% | 0.002% |
| | All eleven | 204,116 | 0.52% | **1.05%** | **3.0%** | **2.4%** | 0.029% |

With the first build primaries stood still, and hot reads were in time. But 160 batches a second missed their seal, against 17 in the first run, on nodes that were a quarter busy.
[Closing batches later](late-batches.md) had put an epoch's work in its last half second. On one core the signatures, fsyncs and tunnels come on top of the computing, which is all that the schedule times.
A lightly loaded node now begins its early round up to 0.6 s sooner. At 18% load the model then closes 1.55 batches an epoch, where it closed at most 1.5.

We restarted all servers on the same data, which took 32 s without load. The second build also had twenty minutes of other changes, so that gain was not measured alone. By then the hot shard had split in two,
and it ended as four, with the same three members. No root gap was over 2.5 s. The history had 28,982 sealed writes and 200,787 proofs, and no violation. `bench` found no wrong answer, but after a stopped run it
cannot judge a preloaded value until it has replaced it. The median machine was 43% busy, and the busiest 68%. No node passed its memory budget. Of bare TCP handshakes, 0.39% took over 25 ms.

**Turning hot is still the miss.** Three one-core members serve a fraction of 50,000 reads a second. Reads were in time after about 26 s from one shard, and after 15 from two. Meanwhile up to a fifth of all writes were late,
since the mirrors' own shards wait for the copy. We did not try fewer nodes, since reads already use three quarters of their allowance.

### The second faults

They followed at once, on `d111e696`. Two more machines were lost during the last one. Their hosts either took them back or found them out of memory; no other node passed its budget.

| Fault | Slowest write | Longest root gap | Late acknowledgements, and reads | Three copies |
|---|--:|--:|--:|---|
| 12 nodes and the leading sealer lose power for 60 s. 48 shards lose their quorum | 57 s | 2.6 s | 2.7%, 1.7% | All but 29 of 1,150 shards after 250 s |
| Two machines are destroyed | 13 s | 2.5 s | 1.05%, 0.8% | After about 100 s |
| All lose power for 10 s, and 12 stay off for 250 | **195 s** | 25 s | **65%, 69%** | 148 s after those had returned, and 50 after the load had ended |

The history had 37,382 sealed writes, 2,787 transactions and 260,919 proofs, and no violation. `bench` found no wrong answer.

**The full power cut went worse than the first time.** Roots and the first reads came after 19 s, but 1,700 shards lacked a quorum after 96 s, where the first run had 58. After five minutes, 15% of the acknowledgements were still late, and nearly all hot reads.
Without load the same start takes 32 s. The hosts took 15% of the nodes' time meanwhile, against 12% before. These are open:

- **Sealers no longer queue calls for minutes, but two cores were too few.** In the first minute they also check their key, and nodes' requests about past epochs took two fifths of one's time. The lead changed four times, with root gaps of 9 and 7 s.
  Lookups should give way to the sealers' log.
- **Half of the nodes that return seem to fetch whole shards.** After 60 s away, six wrote 2 to 3 GB in about 100 repairs each, and six wrote 21 to 31 GB. Those were the six with odd numbers, and the three that we looked at in the first run fit that. We do not know why.
  After the full cut, many repairs brought about 100 MB.
- **The hot shard did not recover** while the load lasted, in either run. As its reads began to return, most of the registry's writes were late again.
- Once, both backups accused an honest primary of ignoring a write. That is [since fixed](bugs/honest-primary-taken-for-a-censor.md).

## The third run

These questions were written before any machine started.

1. What rate do three dense nodes keep within the limits, each on a disk of its own, beside the release `b9282241`? One machine has only one disk.
2. Do the limits now return under load after each fault? Sixty nodes can tell for the nodes, since a twentieth of them is more than one.
3. Do the sealers keep their leader after a power cut everywhere, and does the first minute keep the limits? Only the full size can tell.
4. Does any rate keep the limits on 128 cores, now that busy nodes keep their idle time before the seal?

### Why the sealers lost their leader

We had blamed lookups of past epochs alone. But the four sealers that lost the lead were all still checking their 15.5 GB of key, which took them 92 to 139 s. The one that had finished kept it.

We had also guessed that the lookups came from replicas that had missed a seal. A node's profile has none of those. They came from readers, and the node's own record of the epoch rarely had the key.
A client whose three holders are loading goes on to other nodes. One that had restarted did not trust its record to be complete, so it asked a sealer, and spent a pairing to learn that it had never held the key.

| Change | Gain by itself |
|---|---|
| A node believes its record of an epoch, if that has its nearest shard | No request and no pairing for such a read, in a test. Fetching cuts was 3 to 5% of a restarted node's CPU |
| A sealer with under eight cores computes one reader's lookup and one replica's at a time, on threads that yield. A reader's waits for 0.5 s and then goes to another sealer | Of 200 at once, one runs, in a test. Before, each of 50 nodes could have 48 running beside the loop |
| The key's check runs on such a thread, leaves the file cache alone, and rests for three times what the process has computed | A cost: at the full size under load, a sealer was ready after 3.5 to 8.5 minutes, not 35 to 139 s. A rolling restart waits for that |

Lookups cost 0.15 ms each, half for reading 16 shards' rows and half for their sums. We left that. Fetching all of a node's 100 shards at the first miss would cost the sealers twice as much as the reads of a lost epoch do.
More cores would only have let more lookups run.

### Three dense disks

Each node had a machine of 8 cores, 35 million records, a budget of 2,400 MiB and under 0.8 GB of file cache. Rounds lasted 30 s, not five minutes, and reads were sent alone.
The first three rows ran in turn on the same machines. The last two ran at once on two other sets, which were slower and lost 8 to 20% of their time to their hosts.

| Build | Most sealed within the limits | Most sealed at all | For each CPU-second, at 54,000 | Read p50 and p99 there, ms |
|---|--:|--:|--:|--:|
| `6aca0959` | 41,000 | 96,900 | 8,500 | Not noted, 24 to 30 |
| The release, `b9282241` | 41,000; 54,400 on two of three load machines | 57,300 | 6,000 | 3.3, 13 |
| `1b2c4320` | **81,100** | At least 94,400 | 11,600 | 5.5, 20 |
| The release, `b9282241`, slow hosts | None; 34,800 on two of three | 60,000 | | |
| `1df5d48d`, slow hosts | None; at 65,200 only reads missed, with 1.6% late | 81,100 | 7,100 | 7.6, 73 |

**The target of 100,000, or 2.5 times the release, is missed.** The best pair shows 1.5 times, or 2 if one load machine's stall is held against the release. Between the first and third rows, busy nodes came to
[keep their idle time before the seal](peak.md). Reads now set the limit, and at equal rates they are slower than the release's. We did not find out how much of that is the pause that gathers them.

### 128 cores again

`1df5d48d` was offered 400,000 writes a second for five minutes, beside the slow dense sets. **It sealed 361,400, and missed.** Of acknowledgements 6.4% were late, most in the first minute, and 4.2% of reads. One root gap was 3.5 s.
The hosts took up to 41% of a server over the whole run, and 1.9% of bare TCP handshakes took over 25 ms. So no program could have kept the limit on reads there. It sealed 6,700 for each CPU-second,
against 9,300 before. These machines had an older processor, and we had no time to run the old build on them, so that compares nothing.

### A quarter of the size

Sixty nodes had 750 million records, 55,000 writes a second and 12,500 hot reads. Two histories with 47,500 sealed writes and 305,000 proofs had no violation.

| Build | Fault | Slowest write | Late acknowledgements, and reads | Until |
|---|---|--:|--:|---|
| `2f850124` | Three nodes and the leading sealer lose power for 60 s | 19 s | 1.0%, 1.6% | Three copies 48 s after their return |
| | Two machines are destroyed | 6.8 s | 1.8%, 1.9% | Limits after 100 s |
| | All lose power for 10 s, and three stay off for 230 | 132 s | 37%, 31% | 99% of quorums after 105 s. Limits 30 s after those three returned |
| `a66153f3` | The same, with three off for 160 s | 87 s | 40%, 35% | 99% of quorums after 83 s. Still 1.4% late after 230 s |

| Found | Change |
|---|---|
| With 2.9 GB resident, a machine of 4 GiB had 38 MB available. The kernel kept 422 huge pages of which the runtime had released parts, and so 700 MB that no process showed. That may be why machines vanished | The node has those pages split. Three machines then had none, and 830 MB available |
| One grant of 16 mirrors brought hot reads under way in 10 s, but at 660 a second for each holder, 1.7% stayed late | A one-core holder gets 400. With 26 mirrors, 0.6 to 1.2% were late |
| Copying shards to learners made 2.5 to 5% of acknowledgements late for a minute after every fault | Such copies are paced by the busier machine |
| Caching nothing during the start's checks, as the last row did, brought quorums sooner and the limits later: 49% of acknowledgements were late after 100 s, against 14 to 30% | It stayed, and cold reads are [rationed on any busy machine](recovery-under-load.md#the-order-of-work) |

### The full size on slower machines

It had commit `ccbcd1f9`, 246 nodes of one core and five sealers of two. The key took 611 s and the preload 601, on `f602cd45`. We then restarted all servers, which took 52 s, and the load began a minute later.
The hot keys lay in two full shards, which split three times. `bench` judged the preloaded values too.

| Stretch | Sealed/s | Late acknowledgements | Late reads | The hot shard's late acknowledgements | Its late reads | Refused, of the registry load |
|---|--:|--:|--:|--:|--:|--:|
| The first minute | 197,512 | **12%** | **20%** | **57%** | **34%** | **0.90%** |
| The next ten | 203,967 | **5.8%** | **11%** | **13%** | **6.7%** | **0.12%** |
| All eleven | 203,726 | **6.4%** | **12%** | **17%** | **9.2%** | **0.19%** |

**It carried the load, and missed every limit.** The slowest write took 43 s, and the longest root gap 3.5 s. No answer was wrong, and a history of 28,804 sealed writes and 203,920 proofs had no violation.

These machines had an older processor than the rehearsal's, and busier hosts:

| | The second run | The third |
|---|--:|--:|
| Making the key on 8 cores, s | 430 | 611 |
| Server CPU for each sealed write, us | 290 | 456 |
| The median node's machine: busy, and stolen | 43%, 3% | 62%, 8% |
| The most that was stolen from a node, and from a load machine | 16%, 18% | 41%, 38% |
| Bare TCP handshakes over 25 ms | 0.39% | 7.8% |

So a write cost 1.58 times as much, where the key cost 1.42. A node's profile has the first run's shares: commitments 14%, applying 9.5% and system calls 14%. And the rehearsal, on faster machines and half an hour's older code, was 43% busy.
We therefore think that the machines explain most of it. [Timed in turns on one machine](giving-way.md#whether-the-third-full-size-run-was-a-regression), with a small, steady load, this code used 10% less CPU for each write than the second run's.
**But we did not run the older build on the slower machines, so a regression that needs this size, a hot shard or overload is not excluded.**

The hosts are not the whole miss. Four starved load machines had most of the late reads, but the six with the fewest late handshakes, under 1%, still had 3.2 to 3.7% of their reads late. What the run shows of the product is this:

- **256 cores leave no room for slower ones.** Even the best minute had over 1% of acknowledgements late. By the ratio above, these machines would need about 390 cores.
- **Each split of a hot shard hurts everybody.** The worst stretches, with 23 and 32% of all acknowledgements late, came at the two later splits. By then the hot shards had up to 203 mirrors, which share their cores with other shards.
- **Turning hot is still slow.** One grant brought 137 mirrors within 25 s, and hot reads were mostly in time after 20. But their copying made a quarter of all writes late, and hot writes were late for 50 s.
- Under this strain the planner moved about ten primaries a second. One honest primary was taken for a censor, and four lost a shard for failing to offer a transaction.

One machine vanished afterwards, while idle. It had 875 MB available in its last sample, so that loss was not for want of memory.

### The third faults

The load began again with that machine gone and the mirrors dismissed. **A fifth of the acknowledgements were already late when the first fault came**, 70 s later, so the rows overstate what each fault cost.

| Fault | Slowest write | Longest root gap | Late acknowledgements, and reads | Three copies |
|---|--:|--:|--:|---|
| 12 nodes and the leading sealer lose power for 60 s. 69 shards lose their quorum | 85 s | 2.7 s | 14%, 11% | All but 83 of 1,278 shards, 90 s after their return |
| Two machines are destroyed | 16 s | 2.6 s | 6.3%, 6.8% | **Not seen:** 289 shards lacked one after 150 s |
| All lose power for 10 s, and 12 stay off for 250 | **215 s** | 24 s | **91%, 71%** | 259 s after those had returned, and 80 after the load had ended |

The history had 34,731 sealed writes, 1,904 transactions and 236,157 proofs, and no violation. `bench` found no wrong answer. No machine vanished during these faults.

**The sealers kept one leader** from their start to the end, on two cores. Lookups took 0.17 of a follower's core, where they had taken 0.35. Roots and the first reads came after 22 s, 99% of the reads after 185, and 99% of the quorums after 210.

**But the limits did not return.** After seven minutes 62% of the acknowledgements were late, against 6% before the cut. The leader still granted 3,000 failovers a minute, so on machines with no room that storm still feeds itself.
Replicas also logged 63 times that no sealer had named a past cut, so they may not prove it. The second run's sealers had no turns for lookups, and we did not find out whether those are the cause.

**Transactions collapsed.** Fifteen seconds after every shard had three copies again, we offered 10,000 a second of four keys for 30 s, and no other load. Of 300,000, **4,853 were sealed**; 27% ended unknown and the rest were refused.
No answer was wrong. The nodes were a quarter busy, and 97 times a primary lost a shard for failing to offer one. We have not found [the cause](bugs/transactions-collapse-at-full-size.md).

## 30 billion records, on paper

The nodes' needs grow in proportion: 40 TB of disk, 8 TB of memory, and 2,460 such cores for ten times the load. A preload would take 85 minutes on today's 246. These do not divide among more machines, in the order in which they would break:

| What | At 8,192 shards, measured | With ten times the records |
|---|---|---|
| Shard numbers | 12,288 | 82,000 such shards pass the limit of 65,536, so shards must be larger |
| The time from a seal until clients have its root | 0.18 to 0.26 s, in an acknowledgement's p99 of 2.75 s | If it grows with the shards that change, about 16,000 reach the limit of 3 s |
| The opening key, which one machine makes | 26 GB in 7 minutes | 52 GB with 16,384 shards of 4,096 slots |
| A shard's copy, for a mirror or a repair | 85 MB | 425 MB with 800 records a page, so a hot shard would miss for a minute or two |
| A page, which a write or a cold read hashes | About 115 records | Five times that. We have not measured such pages |

So 16,384 shards with pages of 800 are the likeliest fit. The public systems of that size take at most 130,000 writes a second, and most far fewer. At a few thousand, few shards change in an epoch, and 43,000 with pages of 300 would do better.
