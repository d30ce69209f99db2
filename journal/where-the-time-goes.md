# Where the time goes at the full size

These questions need many machines, and were written before any started.

1. With 3 billion records on 256 cores, when does each machine finish each phase of the preload, of an epoch and of a start? What do the machines do meanwhile, and why are the last ones last?
2. At what rate does that registry give out, and what gives out first?
3. How long does it take to come back from a power cut under load, now that no read searches all nodes?

## The method

There were 246 nodes of one core and five sealers of two, with 3 billion records in 8,192 shards, ten load machines and six for the hot shard. All were virtual, with AVX-512 IFMA.
`scripts/machines.sh full` ran the steps, and `scripts/where.py` made the figures. Each is from one run.

- **Stages of an epoch** come from the line that each node logs at the level `debug`. A machine has finished a stage when the last of the batches that the epoch sealed has passed it. The table has the median over the epochs.
- **Shares of time** are the kernel's counters, every 5 s, over the whole phase, or for the preload and the start over the stretch that the row names. *Computing* is the node outside the kernel. *Sending* is its system calls, with the kernel's threads and the
  tunnels that carry these machines' network; the counters do not part those from the kernel's work for the disk. *Disk* is idle time with a request at the disk. *Stolen* is what the host took.
- **Limits** count cores, since the disks were at work for under a fifth of the time. A write with its reads needs 38 us, a preloaded record 9 us, and a node's start 15 CPU-seconds. Those are counts of curve additions, hashed blocks and system calls
  times their measured prices, so they are estimates, and leave the tunnels out. With roots 2 s apart a write waits 1 s in the median, and 2 s at worst.

## Before the schedule, the scheduler and the quick start

This is `8a6c371e` with the timeline added.

| Phase | Took | Limit | Half, 90% and the last of the machines | Computing, sending, disk, stolen, idle | Why the last were last |
|---|--:|--:|---|---|---|
| Making the opening key | 696 s | Not counted | One machine of 8 cores | | |
| The first start, in which nodes fetch their slices of the key | 90 s | Not counted | 85, 86, 90 s | | There was no tail |
| Preloading | 787 s | 110 s | 673, 775, 793 s | 31, 28, 2, 10, 30% in the first 590 s | They waited for one load machine, which finished 128 s after the others |
| An epoch at 226,800 offered writes a second: the last batch is closed | | | 349, 274, 131 ms before the seal | 23, 25, 1, 8, 43% | |
| It is durable | | | 344, 268, 118 ms before | | |
| It is computed | | | 305, 219, 51 ms before | | |
| The backups are ready | | | 172, 67 ms before, and 8 after | | 4% of the batches missed the seal. The worst tenth of the machines had a quarter of those, with 10% stolen against 6% |
| The notice has come | | 55 ms, for the top openings on two cores | **301, 445, 504 ms after** | | The sealers. The leader's machine had 30% stolen |
| The epoch is readable | | | 337, 488, 715 ms after | | |
| A write, typical and slowest 1% | 2.0 and 3.2 s | 1.05 and 2.05 s | | | 8.6% were late |
| A read, the same | 4.6 and 54 ms | 2 ms, the round trip | | | 10% were late; 3% on the one load machine that had its cores |
| CPU for each write | 357 us in the nodes, 574 on their machines | 38 us | | | |
| The same load with a hot shard at 50,000 reads a second | Reads under way after 10 to 20 s | | Notice: 350, 519, 580 ms | 28, 31, 1, 10, 29% | 8% of writes and of reads were late after that, and 14% of hot reads |
| 340,000 offered | 2.2 and 6.3 s; 23% late | | Notice: 375, 481, 541 ms | 38, 34, 2, 12, 15% | 23% of the batches missed, evenly over the machines |
| 450,000 offered | 32% refused | | | 40, 34, 1, 13, 12% | The cores were full, and fewer writes were sealed than at 340,000 |
| A power cut everywhere, under both loads: 95% of a node's replicas serve | **Limits not back in 290 s** | 15 s | 82 s, 229 s, and not in 280 s | 40, 41, 2, 15, 3% in the first 120 s | Repairs: 5,500 shards lacked a third copy after 70 s, and 350 after 250 |

**No rate kept the limits.** The hosts had a part in that: 1.2% of bare TCP handshakes took over 25 ms, so the run says little about the limit on reads. One load machine lost 57% of its time and one for the hot shard 41%. The figures for requests leave those two out.

**What it says to do.**

- **At 200,000 writes a second the machines mostly wait, so their coordination must change.** They are idle for 43% of the time, and yet 9% of the writes are late. All of an epoch's last batches are computed in the 350 ms before the seal, and one that misses waits two more seconds.
- **The sealers take 0.3 to 0.5 s of every write.** We had 0.18 to 0.26 s from earlier runs. Each computes all top openings for 0.11 CPU-seconds before it sends a notice, and the leader checks reports for 0.24 an epoch. No smaller run shows that.
- **Past that rate they are busy, so each must do less.** A write costs nine times its floor. Of a node's profile, batches are 17%, readers' openings 11%, the rest of reads 16%, the store 11%, peers 10% and the loop 9%.
- **After a power cut, readers take the cores.** At 30 to 50 s after the start, reads had 44% of a node's CPU and checks 22%. At 120 s reads had 47%, a third of it to derive terms on replicas that had none, and checks and repairs had 5%.

The recorded history of the power cut had 12,290 sealed writes, 494 transactions and 96,868 proofs, and no violation. `bench` had not finished judging that round when the machines were given back.

**A fault of our measuring.** The starved load machine was still reading back its second round when its third began to write the same keys, and reported 58 wrong answers, each "a value that this load never writes".
All were read in epochs 775 to 792, and the third round began at 768. We did not compare the values with the third round's. No other part of any round had a wrong answer. Rounds must wait for each other.

## After them

These questions were written before the machines started.

1. Can sealers of two cores seal 8,192 changing shards every second, and does a write that misses a seal then keep its limit? Twelve nodes have a twentieth of the shards, and cannot tell.
2. What does the second seal cost the nodes, and do caches take 50,000 hot reads a second without making other shards late?

This is `3814c05c`, on other machines of the same kind. Two starved load machines were stopped during the preload, so the registry had 2.8 billion records, and eight machines sent the load. Bare TCP handshakes were over 25 ms in 0.6% of tries.
The limits are those above, but for a write: with a seal each second it waits 0.5 s in the median, and 1 s at worst.

| Phase | Took | Half, 90% and the last of the machines | Computing, sending, disk, stolen, idle | Why the last were last |
|---|--:|---|---|---|
| Preloading | 510 to 602 s for six load machines, and over 770 for four | | 31, 29, 1, 10, 29% in the first 500 s | The two slowest load machines lost 25 and 31% of their time |
| An epoch at 226,800 offered: the last batch is closed | | 497, 391, 113 ms before the seal | 26, 26, 1, 9, 38% | |
| It is durable | | 490, 384, 105 ms before | | |
| It is computed | | 443, 296, 43 ms before | | |
| The backups are ready | | 236, 70, 6 ms before | | 0.8% of the batches missed, half of them on a tenth of the machines. The worst two had 37% stolen |
| The notice has come | | **266, 439, 504 ms after** | | The sealers, as before |
| The epoch is readable | | 320, 486, 698 ms after | | |
| A write, typical and slowest 1% | 1.7 and 2.4 s; **0.19% late**, of 210,800 sealed a second | | | |
| A read, the same | 6.3 and 133 ms; **17% late** | | | Not found. Three of the load machines lost 16 to 25% of their time |
| CPU for each write | 387 us in the nodes, 610 on their machines | | | |
| With a hot shard at 50,000 reads a second | **84% of the hot reads refused, with no end in 90 s.** Other writes: 1 to 2.5% late | | 29, 30, 1, 9, 31% | See below |
| A power cut everywhere: 95% of a node's replicas serve | **Limits not back in 150 s.** Three copies after 180 s, when the load had ended | 73 s, 135 s, and not in 140 s | 41, 41, 1, 14, 3% | |

1. **Two cores seal 8,192 shards each second,** and acknowledgements keep their limit, where 8.6% were late. A write costs 8% more, in unpaired runs. Reads are later than before.
2. **Caches fail at this size, where mirrors served the load.** The hot keys lay in three shards, and each got 47 caches at once. They served 3,000 to 19,000 reads a second, and most of the hot shards' writes were late or refused.
   Twelve nodes could not show that. We suspect that the members cannot feed so many caches on one core, but have no profile of them. [The bug](bugs/hot-shard-starts-cold.md) is open.
3. Once the recorder's few transactions began, seals came 2 s apart, and 7 to 14% of all writes were late. `3a87c8f9` has since ended that.

The recorded history had 6,431 sealed writes and no violation. Six of the eight load machines and all those of the hot shard had finished judging, and found no wrong answer.

## Twelve dense nodes

The question was whether the limits return within 90 s of a power cut, with reads and a hot shard. They had 150 million records, 11,340 offered writes a second, and 2,500 hot reads with 600 hot writes. Each row is one run.
The first had machines of its own. The others shared a second set, on which a write cost about 1.4 times as much, while the full size ran on the same hosts. Their load machines lost 16 to 35% of their time, so their late reads say little.

| Build | Without a fault | One node is off for 60 s | A power cut everywhere |
|---|---|---|---|
| `b7f4deb5` and a few later commits, with the recorder | No late write, p99 1.85 s; 0.1% late reads, and 2 to 7% of hot ones | Up to 7% of writes late, none refused. Three copies 40 s after its return | All writes taken after about 45 s, a third of them late. Checks got 10% of the CPU. Limits not back after 150 s |
| `3814c05c` | No late write, p99 1.9 s | Before it had recovered from the cut: up to 38% late and 14% refused. Three copies after about 40 s | Writes refused until about 135 s |
| `a2afa395`, with the recorder | **From 56 s after a restart: 53 to 73% late, and a quarter refused** | It came in that state. Three copies after 40 s | Still 9% late and 2% refused after 190 s |
| The same, but the cache fills during the checks | From 66 s after a restart: 2.5% late, 0.3% refused | | |
| The first build again, on these machines | The same: 0.4% late, none refused. The nodes took 5.8 cores, and 5.2 in the row above | | |

**The target is missed.** The second and third builds kept the cache nearly empty until their checks had ended, to spare first touches of memory. The last two rows point to that as the cause of the refusals, so we took it out.
Those were single runs, minutes apart on changing hosts, and no power cut has been timed since. After the first build's cut a machine was destroyed, and its shards had three copies after about 150 s. Four histories had no violation, and `bench` found no wrong answer in the first three rows.

## 3,000 nodes

The questions were whether sleeping shards and bounded generations hold on 100 machines of two cores with 30 nodes each, and whether any rate keeps the limits there. Each row is one run, with rounds of 40 s.

| Build | An idle node, ms a second | Late writes at 10,000, 20,000 and 40,000 a second | Late reads | Nodes' cores | Writes in time after a power cut at 20,000 |
|---|--:|--:|--:|--:|--:|
| The release, from an earlier run | 8.2 | 2.2, 1.9, 4.7% | 11, 10, 11% | 46, 50, 57 | Never |
| `b7f4deb5` | 3.0 | 0.1, 0.1, 5.4% | 16, 24, 49% | 45, 59, 67 | About 50 s |
| With light nodes' rounds spread over the second | 3.0 | 0.1, 0.4, 3.5% | 14, 14, 38% | 42, 52, 72 | About 70 s |

**No rate keeps the limit on reads.** The first of these runs had load machines of two cores. The second had four, but three of its eight lost 29 to 50% of their time. On the other five, 4 to 5%, 8 to 9% and 16 to 18% of the reads were late.
A seal each second doubles these nodes' batches, and takes back what sleeping saved. No finished round had a wrong answer, and the first run's history had no violation.

## A quarter of the size, and 10,000 nodes

These questions were written before the machines started.

1. Why do caches fail, and does their fix hold? That needs dozens of busy one-core nodes, so it gets 60, with 720 million records.
2. On those, where does a late read wait, and how long does a power cut last?
3. What breaks with 10,000 real processes, which one machine cannot hold?

The quarter had 55,300 offered writes a second, and the whole 50,000 hot reads, which is four times the full size's share for each node. Both builds ran on the same machines and disks, once each, while the 10,000 nodes ran on the same hosts.

| | `edb96378`, with traces of reads | `2a6d4ef6` |
|---|---|---|
| Preloading: half, 90% and the last of the machines | 613, 645, 665 s | |
| The notice has come, the same | 38, 60, 94 ms after the seal | 40, 68, 94 ms |
| Computing, sending, disk, stolen, idle | 22, 27, 1, 11, 40% | 21, 28, 1, 10, 40% |
| CPU for each write, in the nodes | 326 us | 324 us |
| Late writes and reads, in the minute after the first 10 s | 0.03% and 1.1% | 0.01% and 6.2%; several stretches of 10 s had under 1% |
| A hot shard | 96% of its reads refused, with no end | 10% refused and 72% late; 11% of other writes late, for the minute that it lasted |
| A power cut everywhere, under both loads | | **Not back in 190 s.** At 63 s, 1,267 of 1,969 shards had no quorum |

1. The collapse of caches showed again, and [its fix](caches.md) ended it but did not keep the limits. The machines were then 72% busy, with 16% stolen.
2. Most late reads had waited for a node to learn of a root that the client had seen, or on a load machine that had lost its cores. After the cut, each read that a starting node refused went on to the seeds, which then had no time for their own checks.

**10,080 nodes** ran on 112 machines of two cores, with five sealers of four, twelve load machines and 4 million records.

| | Result |
|---|---|
| All nodes restart at once, with no load | Every shard had three copies after 28 s |
| An idle node | 2.8 ms a second in its process, and as much again in the kernel and the tunnels |
| 40,000 writes a second, on `ea8a196b` | **Collapse:** 13,000 sealed a second, 98% late, and the machines were full |
| 10,000 a second, on `2a6d4ef6` | 24% of writes and 65% of reads late, and worse each second. The machines were 73% busy, with 10% stolen |

3. A fifth of those nodes' profile was one gauge reading the settings of every process on its machine, so its cost grew with the square of their number. We made no fault under load, since no load was within the limits.

No finished round had a wrong answer. The last round of the quarter's main load, and one part of twelve in each round of the 10,000 nodes, had not been judged when the machines were given back.
We lost ten minutes of 400 cores to our own scripts: a sealer fetched 4,900 small files one at a time, and the profiler's ports fell among those of 90 nodes.

## The full size again

These questions were written before the machines started.

1. A quarter of the size keeps its limits at times. Does the whole, whose sealers have four times the shards and nodes?
2. Does a hot shard keep them there, where each node's share of it is a quarter as large?
3. What do the loss of a twentieth of the machines with the leading sealer, and a power cut everywhere, cost now?

This is one run of `b8041e0a`, with all 3 billion records, by the method above. The sealers' snapshots left out a node's former address, since an earlier build had made the registry; no address changed.
Three starved load machines were replaced after the preload, and five machines sent the hot load. Bare TCP handshakes were over 25 ms in 0.5% of tries. The load began 95 s after all servers had been cut off and started.

| Phase | Took | Limit | Half, 90% and the last of the machines | Computing, sending, disk, stolen, idle | Why the last were last |
|---|--:|--:|---|---|---|
| Making a key of 16,384 slices | 828 s | Not counted | One machine of 8 cores | | |
| Preloading, on `23c668df` | 910 s | 110 s | 794, 847, 913 s | 29, 28, 2, 11, 30% in the first 600 s | Three load machines lost a third of their time. The others took 535 to 719 s |
| A start with no load: every shard has a quorum | 45 s | 15 s | | | |
| An epoch at 226,800 offered: the last batch is closed | | | 574, 438, 54 ms before the seal | 20, 23, 1, 9, 47% | |
| It is durable | | | 569, 433, 51 ms before | | |
| It is computed | | | 536, 386, 44 ms before | | |
| The backups are ready | | | 233, 130, 0 ms before | | 0.4% of the batches missed, and 95% of those on a tenth of the machines. Four of the worst six had 30 to 46% stolen |
| The notice has come | | 55 ms | **117, 274, 390 ms after** | | The sealers. A quarter of the size had 40, 68 and 94 |
| The epoch is readable | | | 146, 328, 612 ms after | | |
| A write, typical and slowest 1% | 1.5 and 2.7 s; 0.6% late, of 211,600 sealed a second | 0.55 and 1.05 s | | | 1 to 7% were late in the load's first minute |
| A read, the same | 3.9 and 20 ms in the median of the load machines; **2.8% late in all** | 2 ms | | | The two load machines with at most 3% stolen had 0.3 and 0.5% late. Those with 12 to 15% had 1 to 18% |
| CPU for each write | 305 us in the nodes, 500 on their machines | 38 us | | | |
| A hot shard at 50,000 reads a second | All served after 20 to 30 s; 9% late in its second minute | | | 22, 27, 1, 9, 42% | Other shards had up to 1.4% late writes for 20 s, and then 0.2% |
| Twelve machines and the leading sealer are off for 60 s | Up to 2% of writes late and 0.4% refused, for 40 s. Roots were at most 2.2 s apart. Three copies 80 s after their return | | | | Up to 40 shards had no quorum for 45 s |
| A power cut everywhere, without the hot load: 95% of a node's replicas serve | Under 5% of writes late after 145 s. **The limits were not back in 190 s** | 15 s | 79 s, 147 s, and not in 180 s | 39, 42, 1, 13, 5% in the first 90 s | 2 to 3% of writes and 6 to 15% of reads stayed late |
| Two machines are then destroyed | 2 to 13% of writes late. **About 200 shards lacked a third copy after 160 s** | | | | The registry had not recovered from the cut. Eleven shards had no quorum for 130 s |

1. **Writes keep their limit at the full size after the first minute, and reads do on load machines that have their cores.** Over all load machines they do not, so no run has yet kept every limit.
2. **Caches no longer collapse,** but take far more than 4 s, and hot reads stayed over their limit.
3. A twentieth of the machines costs little. A power cut still misses its 90 s.

The recorded history of the faults had 20,158 sealed writes, 1,579 transactions and 158,986 proofs, and no violation. `bench` found no wrong answer in the first round, nor in the seven parts of the second that it had judged when the machines were given back.
After the cut, the slowest acknowledgement of each ten seconds grew with the time since the cut, to 320 s. We did not find out why. We ran neither transactions nor higher rates.

## 10,000 nodes again, and 30,000

These questions were written before the machines started.

1. Is the collapse of 10,000 nodes gone on real machines, and at what rate do they give out? One machine holds 300 such nodes under load, and so cannot tell.
2. What do a machine of 200 nodes, a sealer and a load machine then use? That sizes the one run of 30,000 that we can afford.
3. Do 30,000 nodes seal 200,000 writes a second, through the loss of a twentieth of the machines, a tenth of the nodes coming and going, and a power cut everywhere?

**10,200 nodes** of `fef60b8b` ran on 51 machines of six cores, with five sealers of six and twelve load machines of four. Each load machine wrote to every shard. Each row is one round of 40 or 50 s, without its first ten.

| Sealed a second | Late writes and reads | A write, typical and slowest 1% | A read, the same | Cores in the nodes | Computing, sending, disk, stolen, idle |
|--:|---|---|---|--:|---|
| 41,300 | 0.2 and 9% | 1.4 and 2.3 s | 5 and 27 ms | 74 | 16, 20, 6, 15, 44% |
| 101,800 | 0.4 and 16% | 1.4 and 2.6 s | 8 and 52 ms | 98 | 22, 23, 5, 18, 32% |
| 195,300 | 7 and 28% | 1.6 and 3.2 s | 12 and 109 ms | 122 | 28, 29, 4, 13, 27% |

The percentiles are the medians of the load machines'. The collapse is gone, and no rate kept the limit on reads. The hosts took over a third of the time of a tenth of the machines.

After a power cut everywhere at 102,000 a second, every shard had a quorum in 46 s. **The writes did not recover in the 100 s that the load lasted:** 87% were late, while the servers were idle for 40% of the time and the load machines were full.
So the clients kept that state up, and [have been mended](full-recovery.md). No round had a wrong answer; two parts of twelve of the last had not been judged when the machines were given back.

**30,000 nodes** of `3f840d6a` ran on 150 machines of six cores, with seven sealers of eight and 24 load machines of six, each of which wrote to every shard. That is one run of 400 s at 226,800 offered writes a second.
`init` took 35 s, and every shard had three copies about 25 s after the machines had their folders. Bare TCP handshakes were over 25 ms in 0.9% of tries.

| Phase | Sealed a second | Late writes | The slowest write | Late reads |
|---|--:|--:|--:|--:|
| The first 30 s | 193,000 | 2 to 9% | 25 s | 18 to 30% |
| The next minute | 204,000 | 0 to 0.4% | 18 s | 9 to 19% |
| Eight machines are cut off for good | 204,000 | Up to 2%, and 0.15% refused for 10 s | 17 s | 12 to 14% |
| A tenth of the nodes each vanish for 10 s, within a minute | 204,000 | 0.1 to 3% | 26 s | 9 to 16% |
| A power cut everywhere | | Under 1% after about 55 s | 52 s | 5 to 11% after 75 s |

No answer was wrong. Late reads followed the time that the hosts took from the load machines: the eight that lost at most 4% had 1.3 to 4.3% late, and the two that lost 39% had 64 and 75%.
We fetched the servers' counters before they had been written out, so this run does not say how many cores the nodes used. [What was mended for it](thirty-thousand-nodes.md) has an entry of its own.

## The full size, with every fault

These questions were written before the machines started.

1. The clients and the lagging backups that prolonged a power cut have been mended, and so has a hot shard's start. Do the limits now return in 90 s and in 4 s, on 246 busy nodes of one core?
2. What do 10,000 transactions a second cost sealers of two cores, and what is the highest rate of plain writes within the limits? Neither has been run at this size.

The registry was made and filled by `9cfb1811`. Its key of 8,320 slices took 516 s. Fourteen load machines preloaded it in 479 to 687 s, where the limit is 110; the slowest had lost 16% of its time.
Load machines that lost much time were swapped for spares between rounds, though the spares were often no better. Six more machines sent the hot load.

**A first pass, on `019b64c0`,** one run of each row:

| Phase | Took | Half, 90% and the last of the machines have the notice | Computing, sending, disk, stolen, idle | Why |
|---|---|---|---|---|
| 226,800 offered | 211,400 sealed a second; 1.5 and 2.3 s; 0.3% late. **17% of reads late** | 121, 274, 396 ms | 20, 22, 1, 11, 45% | The one load machine that lost 1% of its time had 0.4% late reads. Those that lost a quarter had 10 to 79% |
| With a hot shard | All served from 2 s on. **6% stayed late** on load machines that had their cores | 113, 230, 411 ms | 23, 27, 1, 12, 37% | A quarter of the caches were on starved hosts |
| With 10,000 transactions a second as well | **Collapse:** 94% of them refused, and 68% of plain writes late | 404, 580, 806 ms | 34, 35, 1, 14, 16% | The leading sealer |
| A power cut everywhere, half a minute later | **6% of writes late 135 s after the start** | 340, 601, 872 ms | 39, 44, 1, 16, 0% | The checks got 3 to 17% of a core |
| 10,000 transactions a second alone | **Collapse** within 6 to 14 s | 1,314, 1,403, 2,164 ms | 6, 9, 0, 7, 78% | The leading sealer |
| 300,000 offered, for 45 s | 283,000 sealed; 4.6% late | | | |
| 370,000 offered, for 45 s | 336,000 sealed; 7 to 10% late, and more on two starved load machines | | | |

A plain write cost 305 us in the nodes, going by 229 of them. No judged round had a wrong answer.

**The whole sequence, on `c9ce87ec`.** The load began about 75 s after all servers had been cut off and started, and lasted 18 minutes. The hot load joined it after 90 s.
Bare TCP handshakes were over 25 ms in 1.4% of tries, so the run says little about the limit on reads. The machines of the next section were added in the last five minutes.

| Phase | Took | Limit | Half, 90% and the last of the machines have the notice | Computing, sending, disk, stolen, idle | Why the last were last |
|---|---|--:|---|---|---|
| The first 20 s | 3% of writes late | | | | Not found |
| From 20 to 90 s | 212,000 sealed a second; 1.5 and 2.4 s; 1.0% late. Reads 4 and 20 ms; **8.5% late** | 0.55 and 1.05 s; 2 ms | 92, 164, 285 ms | 20, 22, 1, 9, 49% | 88% of the missed seals were on a tenth of the machines, which lost 16% of their time. The load machine that lost none had 0.4% late writes and 0.3% late reads |
| CPU for each write | 298 us in the nodes | 38 us | | | |
| The hot shard's start | **About 1% late only after 58 s** | 4 s | | | [Its keys had split into four shards](turning-hot.md#at-the-full-size), with one full member |
| From 220 to 600 s, with the hot shard | 211,900 sealed; 0.3% late. **12% of reads and 14% of hot reads late** | | 108, 178, 306 ms | 23, 28, 1, 11, 37% | Starved load machines, and starved caches |
| Twelve machines and the leading sealer are off for 60 s | **Up to 22% of writes late and 5% refused,** just after their return. Roots were at most 1.5 s apart. Three copies about 80 s after the return | | 133, 243, 496 ms | 31, 36, 1, 14, 18% | Up to 88 shards had no quorum |
| Two machines are destroyed | **1 to 4% late,** and up to 0.9% refused. Their shards had three copies after about 105 s | | 116, 227, 484 ms | 30, 33, 1, 12, 25% | Copies on busy nodes |
| A power cut everywhere | Under 6% of writes late 100 s after the start, and **3.8% after 130 s,** when the load ended | 15 s | 250, 470, 774 ms | 39, 43, 1, 16, 2% | Half of the nodes served 95% of their replicas after 95 s, and 90% after 135 s |

Every part was judged, and no answer was wrong. The recorded history of the faults had 17,707 sealed writes, 1,482 transactions and 141,300 proofs, and no violation.
The loss of twelve machines cost far more than in the earlier run, which had up to 2% late. We do not know why.

**A last look, on `5369df44`,** began about 70 s after another restart.

| Load | Result |
|---|---|
| 4,000 transactions a second alone, for 20 s | All sealed; 0.1% late |
| 10,000 a second alone, for 25 s | About 3,600 sealed a second, and 28% of the outcomes so far were late or refused. There was no collapse. [The leader sheds the rest](bugs/leader-sheds-transactions.md) |
| 226,800 plain writes, and a newly loaded hot range after 25 s | 1.3% of writes late. Hot reads: 75% late at 4 s, 20% at 10 s, and **11 to 16% for the other 30 s** |

So the hot start was best on `019b64c0`, and the corrections since then have not been shown to help at this size. The three runs differ in their hot keys and their hosts.

## 3,000 nodes again

The question was whether 3,000 nodes now keep the limits at 40,000 writes a second, and regain them within 60 s of a power cut. We wrote it down only after the run.
This is one run of `322e8b2a` on 100 machines of two cores, with five sealers and ten load machines of four.

| | Result |
|---|---|
| 41,300 sealed a second | No late write in 70 s; 1.3 and 2.0 s. Reads 5 and 19 ms in the median of the load machines, but **6% late in all** |
| Cores in the nodes | 34, where the release used 57. Idle, they used 10, which is 3.3 ms a second each |
| Computing, sending, disk, stolen, idle | 12, 17, 3, 11, 57% |
| The nodes lose power, and the sealers are killed | Writes were within their limit 31 s after the start. Reads were 1 to 5% late from then on |

No answer was wrong.

## 30,000 nodes again

These questions were written before the machines started.

1. How many cores do 30,000 nodes use at 200,000 writes a second? The first run lost that figure.
2. Do reads keep their limit now that a client leaves slow machines, and with each load machine sending less?

This is one run of `218cb19d` for 365 s, on machines as before, but with 40 load machines of four cores. Bare TCP handshakes were over 25 ms in 2.7% of tries, so it says little about the limit on reads.
The hosts took 15% of the servers' time, and over a third of it from a tenth of them.

| Phase | Sealed a second | Late writes | Late reads | Cores in the nodes | Computing, sending, disk, stolen, idle |
|---|--:|--:|--:|--:|---|
| From 30 to 85 s | 201,000 | 3.6%; 1.5 and 2.6 s in the median of the load machines | 14% | 235 | 18, 22, 5, 15, 40% |
| Eight machines are cut off for good | 205,000 | 1.0% | 14% | 239 | 18, 22, 4, 15, 41% |
| A tenth of the nodes come and go | 205,000 | 1.9% | 16% | Not counted, as processes ended | |
| From 70 to 125 s after the start that followed a power cut | 203,000 | **11%,** with roots up to 5.4 s apart | 25% | 251 | 21, 22, 4, 14, 38% |

1. **The nodes use 235 cores, where the target is 200,** and their machines about 360 with the kernel and the tunnels.
2. **No.** This run was worse than the first in every phase, and it had not recovered from the power cut when the load ended. Its slowest write took 148 s.
   Its hosts were worse too, but we did not part their effect from that of the program's changes, and we have no logs of its servers.

Of the 40 parts, 39 had been judged when the machines were given back, and none had a wrong answer.

## What stands in the way

- **The cores are half idle at the brief's load,** whose 240 machines are needed for their disks. Of the busy half, 40% is the tunnels and the kernel outside the nodes. A write costs eight times its floor, and [its profile is flat](writes-in-company.md).
- **Hosts that steal a tenth of the time, and up to three quarters of one machine's,** make most of the late reads and missed seals. A load machine that lost nothing saw 0.3% late reads, in a run with 8.5% in all.
- **The last notice takes 0.3 s** on sealers of two cores, and their leader takes only 4,000 transactions a second.
- **After a power cut the cores are full** for a minute and a half, with checks, cold pages and a load that does not wait.
- **A small node costs three times as much on these machines as at home,** even when idle. At 30,000 that alone is about 100 cores.

[The production shape](production-runs.md) has the newest run of the full size, and what stands in the way since.
