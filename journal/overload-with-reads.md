# Overload with reads

## The problem

Past its peak, a registry sealed a fifth of what 3a833e14 did, and stayed down after the load had dropped. `scripts/overload.sh` shows it in about a minute.

It puts eight one-core nodes with 16 shards on two cores. One publisher offers 14,000 writes and 3,500 reads a second, which is about their peak, and a second adds twice as much.
Of the first, about 12,300 are sealed and the rest superseded.

**All the runs here are single, on a machine with a load of 100 to 260 on its other 28 cores.** Its host took up to a fifth of the time, and the speed of our cores varied twofold.
From the ninth run on, the data was in memory, since an fsync took 230 ms. So a difference of under a third shows nothing.

## Each change

The shares are of all the samples of `perf` on the two cores. Each run of the first five had 30 s of overload, and the later ones 20 s. The rate is that of the second half.

| Run | Program | Before | Sealed in the overload | Shards with caches | Batches, caches, reads, % |
|--:|---|--:|--:|--:|---|
| 0 | 17d23150, with unrelated fixes | 12,300 | 2,800 | 16 | 9, 33, 32 |
| 1 | A first rule for the planner | 12,400 | 2,100 | 4 | 9, 9, 50 |
| 2 | And the client's two changes | 11,300 | 3,800 | 8 | 11, 12, 48 |
| 3 | And reads share only what they and the jobs use, always | 12,300 | 5,100 | 12 | 16, 26, 26 |
| 4 | And the lag is always forgotten slowly, and caches search less | **7,500** | 5,900 | 3 | 22, 8, 29 |
| 5 | And the planner's final rule | **8,000** | 6,400 | 3 | 19, 17, 28 |
| 6 | Planner, caches and client, with the old gate | 12,600 | 1,800 | 2 | 7, 0, 64 |
| 7 | As 6, with the gate of 3. The disk stalled | **5,400** | 11,100 | 6 | 16, 16, 28 |
| 8 | As 7, forgetting four times as slowly as before | **8,100** | 9,200 | 2 | 18, 13, 27 |
| 9 | **As 6, with both changes of the gate, but only while senders wait** | 12,300 | **11,200** | 0 | 19, 0, 49 |
| 10 | As 9, and reads are held between jobs too | 12,200 | 10,500 | 2 | 20, 9, 35 |
| 11 | As 9, with the old least share of 10% and not 3% | 12,600 | 8,900 | 0 | |
| 12 | As 9, without the client's changes | **7,300** | 7,000 | 4 | 17, 15, 27 |
| 13 | As 9, with the lag forgotten as quickly as before | 10,000 | 6,500 | 3 | 16, 8, 40 |

**The gate is the cause.** With everything else mended, run 6 was the worst of all. Fewer caches only left more of the cores to the reads.

- **It saw about two thirds of what a read costs,** and gave that 60% of all that the process used. So it held next to nothing back.
- **It forgot the lag 16 times as fast as time passed.** Flow control fits the window to the speed of the jobs, so starved jobs get small batches, and rest between them. A rest of 6% of the time wiped out all their lag.

Now, while a node is **pressed**, the reads' share is one of what they and the jobs use. Whatever neither is charged for then falls on both. A read that is undercharged takes more than its share, but can never take all,
since reads earn their time only as the jobs get theirs. A rest makes up only for its own length. A node is pressed if senders have filled its window within an epoch, or its batches are behind.

**Caches came next,** at up to a third of the cores. The searches on the loop were 16% in run 0. We did not time their fix by itself. The gauge's rule for pressed nodes came after run 13, since runs 5, 7 and 12 got caches
in their first seconds, at 160 to 470 reads a second. No machine had yet reported that it was full.

**The client's changes** show only in runs 2 and 12, which are within the noise. Backups still spent 4 to 9% on leaves. We did not run the two apart.

## On a quiet machine

These ran in turns on a quiet 32-core EPYC. The new program was that of run 9, with the gauge's rule.

| The second publisher offers | 17d23150 seals | The new program | Shards with caches |
|---|---|---|---|
| 28,000 | 6,600; 11,900; 10,200 | 23,100; 19,400; 20,300 | 15 or 16, against 2 to 9 |
| 56,000 | 9,000; 9,500; 11,800 | 25,600; 14,000; 19,300 | |

**But the reads did not come back.** In all six new runs, 99% were late for the 15 s after the burst, and 22 to 82% failed.

## The reads' recovery

A shard is hot from 250 reads a second, if those are an eighth of its node's. So on a node that leads two or three, all were hot, and their reads gave way. They were refused as `unavailable`, went to backups, and cost three times as much.
The senders' backlog kept the nodes pressed after the burst, and the reads' share was then less than the usual load needs. On a pressed node, only a shard that overruns it now gives way.

This is one pair on the busy machine, with 9,000 writes a second and a burst of 24,000.

| | Sealed in the overload | Reads answered a second | Both are in time again after |
|---|--:|--:|--:|
| All hot shards give way | 13,500 | 3,300 | 20 s |
| Only those that overrun the node | 18,300 | 7,300 | 5 s |

Both had two more changes, which we did not time by themselves. A pressed node charges a request that waits up to 120 us and not 40, which is what HTTP, refusals and Go's scheduler took for each in run 9.
And on full machines a shard gets its first caches only after an epoch of many reads, since a backlog that is let in passes for a flood.

## The last checks

These are all the runs of the two scripts that first showed the bugs, on the busy machine.

| With 3 million records | Before | The last 30 s of three times that | Shards with caches |
|---|--:|--:|--:|
| Run 9's program | 8,400 of 14,000, so the run ended there | | |
| With free cores counted whole, at a load of 600 on the machine | 8,900 of 10,000 | 6,200 | 2 |
| The final one | 12,700 | 11,000 | 1 |

| Three nodes with 128 shards | Peak | Sealed at three times that | Reads failed, % |
|---|--:|--:|--:|
| Run 9's program, twice | 10,000; 13,000 | 15,900; 15,400 | 0; 1.0 |
| With free cores counted whole, twice | No rate kept the limits | | |
| The final one | 13,000 | 17,500 | **19** |
| With a share that follows the jobs' time alone, which was dropped | 13,000 | 13,900 | **31** |

**So in that shape the writes hold, and the reads do not.** One run with the gate always open served them all, but sealed only 6,100 just after a restart.
Reads seem to get about half of what the gate should allow them, and we did not find out why. The client's window, which narrows to three requests when replies are slow, is the first suspect.

One hot shard was offered 15,000 reads and 3,000 writes a second, on six nodes and two cores. The old program served 11,700 reads twice, and the new 9,700 and 12,400.
The acknowledgements' p99 was 3.4 and 3.1 s, against 3.0 and 2.6. We did not compare the peaks within the limits.

## On a quiet machine

`scripts/overload.sh` ran on a 32-core EPYC, three times in turns with 17d23150. A second such run and `scripts/archive-cost.sh plain` were on other cores of it at the same time.

| Writes offered, base and burst | Sealed a second in the overload: 17d23150 | With the fixes (8c9f433d) |
|---|---|---|
| 14,000 and 28,000 | 4,351; 4,631; 7,948 | 19,823; 26,760; 19,374 |
| 9,000 and 45,000 | 6,341; 8,559; 9,921 | 22,125; 19,003; 19,216 |

From 10 to 15 s after the burst, 54 to 96% of the base's writes were still late on 17d23150, and at most 3% with the fixes. **Reads were not back by then:** 11 to 99% were late, against 97 to 99%.
Before the burst both programs kept the limits, but for one stretch of the new one with 1% of its reads late.

The same runs give the cost of the fixes to backups under steady writes, which is none that shows.

| us for a write, at 2,770 a second | 17d23150 | 8c9f433d |
|---|---|---|
| Nodes without an archive | 229; 226; 218 | 225; 224; 218 |
| What an archive adds to them | 4.4; 4.3; 3.0% | 4.4; 3.7; 2.4% |
| The archive | 117; 96; 91 | 97; 107; 92 |

Those nodes were busy enough to commit at once anyway, so this does not show what light nodes pay for no longer gathering cuts.

## Wrong guesses

**The window was not at fault.** We expected late batches to shrink it in `Speed.Finished`. But the limit that nodes showed, 280 writes a second, was simply the speed of jobs that had a tenth of the process.
It came back with their share, so `Speed` is unchanged.

**The stricter gate cannot always apply.** On shared cores no job gets 60% of one, so the lag is always there. In runs 4, 5 and 8, reads were held back under a load that the cores could carry, and stayed so.

**The mean of the nodes' reads is no measure of an ordinary shard.** It came from the last epoch, so it missed a surge, and it fell as reads were held back. Runs 1 to 4 had it.
The median now takes in the newest heat, and has a floor while machines are full.

**The first pressed gate also held reads between jobs,** to what they had lately used. With three nodes and 128 shards on two cores, reads then got less time than the batches, where half as much again was due, and a quarter to two fifths failed.
Free cores are now counted as they always were.

## The model

`internal/sys/sched/overload_test.go` closes the loop between the real gate and the real flow control, on a modelled core. A write costs 40 us in jobs and 50 outside them, and a read 190, of which 120 are charged. Those are round figures from the profiles above.
At three times the peak it seals 0.63 of the peak without the fix, and at least 0.9 with it. That is a loss, but not the whole collapse, since the model has no caches and no fixed cost for a batch.
The simulation of whole registries [has since got prices and the gate](priced-simulation.md).

## What is left

Reads that could not be served in time waited in the client, the jobs of caches earned the reads time, and hedges went to full nodes. [Refusing reads](refusing-reads.md) takes those up.
