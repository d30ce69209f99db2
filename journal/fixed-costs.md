# What a nearly idle node pays

## The problem

Tessellate's nodes hold a few replicas each, and lead some 60 writes a second. There a write cost the release 820 us
of its nodes' CPU, against 150 on a large node. Twelve nodes with eight replicas each, three to a core, showed why: with
no load at all a node took 12 to 13 ms of CPU a second, a quarter of what it took under load, and was switched in 300 times.

`perf` put the idle time as follows. Go's own profiler does not show the first row.

| Part | Share |
|---|--:|
| The runtime's monitor thread, `sysmon` | 29% |
| The scheduler, looking for work and waking threads to look too | 29% |
| The scrub | 10% |
| Sending and receiving pulses | 15% |
| The loop, and checking each epoch's top openings | 10% |

So the work was small, and waking up for it was not. One message to an idle Go process wakes the thread that polls the
network. That wakes a second to look for more work. The `read` then wakes `sysmon`, which polls every 70 us until the
process sleeps again.

## What was tried

Each row is one run of 10 s on a busy machine, so the switches are a better guide than the time.

| Change | Node CPU for a write, us | Switches a second for a node |
|---|--:|--:|
| None | 820 | 923 |
| Timer slack of 1 ms | 698 | 600 |
| The same, and one thread for Go code always | 571 | 372 |
| Sockets read and written without telling the scheduler | 750 | 651 |
| The same, and one thread always | 564 | 335 |
| The same, and one thread except while a job yields | 699, profiled | 433 |
| **The same, and timer slack** | 610, profiled | **233** |

One thread always is simplest, but a read then waits behind a job: its p99 went from 6 to 9 ms up to 13 to 19. So the
loop raises the number of threads while a job that yields is running, which costs two short stops of the world for each.

Those runs were noisy, so the parts were taken out again on a machine of their own, three runs each in turns, at 800 writes a second.

| | Node CPU for a write, us | Switches a second |
|---|--:|--:|
| The release | 722, 757, 812 | 900 |
| Without any of the three changes | 579, 429, 563 | 366 |
| With the sockets alone | 528, 552, 613 | 220 |
| With all | **394, 425, 470** | 90 |

The second row has everything else of that day: the write stream, the page store, one round for two, and a scrub that no longer
reads a small store every minute, which had been 11% of such a node. The sockets alone gained nothing that shows here.

## Large nodes

We first kept timer slack to one core, since a thread that steals work sleeps for 3 us, and would now sleep for a millisecond.
That fear was wrong: no latency showed it. Two clusters of four nodes ran at once on the same five cores, twice for each row.

| Taken out | Node CPU for a write, us | With it |
|---|--:|--:|
| Timer slack | 162, 160 | **156, 154** |
| The quiet sockets | 161, 161 | **153, 153** |
| The WAL written around the file cache | 156, 153 | 147, 156 |

Alone on their cores, nodes idle more, and slack gave 5 to 17% in three runs. A hot shard's read p99 at 30,000 a second was 26 and 3.9 ms
with it, and 18 and 6.3 without, which is noise. The direct WAL's gain is within the noise too. By the disk's own figures it is
3 us a write, and it keeps the log out of the file cache. A program that is built with cgo [starts over](outside-habits.md) to get the timer slack.

## The first result

Twelve nodes, three to a core, with three sealers, at 1,680 writes a second, in turns:

| | Sealed for each CPU-second | Acknowledgement p99 |
|---|--:|--:|
| The release | 1,588, 1,418, 1,124 | 2.24 to 2.26 s |
| Now | 2,392, 2,592, 2,228 | 2.40 to 2.42 s |

That was 1.5 to 2.0 times, against a target of 2.5.

## Doing less in each epoch

We moved to four real one-core machines, where that build gave 1.9 times. A node's caches are cold whenever it wakes, so we counted
events and not instructions. The least is what we reckon that the protocol and its failover times need of a node that leads 140 writes a second and serves 35 reads.

| For a node | Before | Now | Least | Change |
|---|--:|--:|--:|---|
| Pulses sent, a second | 22 | 8 | 8 | Only the peers that it leads need to hear often. The others get one in 1.5 s while all is calm |
| Timers, a second | 26 | 10 | 2 | Credit is reviewed every 0.8 s, not 0.05, while no sender is near a limit |
| Fsyncs, an epoch | 6 to 9 | 4 | 2 | A light node gathers its peers' batches for one append, one job and one report. Its reports fell by half |
| Pairings, an epoch | 3 | 2 or 3 | 2 | A backup leaves a few small copies of terms for their first reader to check |
| Messages from a client, an epoch | 17 | 6 | 1 | [The client holds them](wide-clients.md#sending) |
| A sealer's switches, a second | 220 | 75 to 95 | | It ticks on its heartbeats, and probes a healthy node's ports once a minute |

Two peers that dialled at once had also kept two connections for good. And Go sampled allocations, at 1% of a node, for a profile that nobody
could fetch without `--pprof-port`. These changes were not timed one by one, since two runs of one build differ by a tenth.

Huge pages gained nothing that shows: 4,771, 4,845 and 4,325 writes a CPU-second with them, against 4,736, 4,398 and 4,573. Nor did a larger heap, at 4,141.
We also took a node's 31 disk reads a second for its readers' values. They are the scrub's, and 1% of its time.

## The result

Four one-core machines with three nodes each and three sealers among them, at 1,680 writes a second, for two minutes each, in turns:

| | Sealed for each CPU-second | Acknowledgement p99, s | Read p99, ms |
|---|--:|--:|--:|
| The release, unsigned | 1,896, 1,998, 1,733 | 2.3 | 13, 9, 21 |
| Now, signed | 4,506, 4,682, 4,347 | 2.4 | 8, 6, 13 |

**That is 2.38, 2.34 and 2.51 times, so the target of 2.5 is missed by about 4%.**

## What is left

By `perf`, of about 220 us for each sealed write over all servers:

| Part | us | Why it stays |
|---|--:|---|
| Curve sums and pairings for batches and top openings | 45 | A shard has 100 writes an epoch for 220 slots, so they share few, and each pairing serves 280 writes |
| Applying, logging, committing and scrubbing, on three replicas | 34 | |
| Signatures | 8 | |
| Reads: a quarter as many as the writes | 60 | Each comes alone, with its own wake-up, page hash, opening and packet: 220 us, against about 120 in a large node's batches |
| Messages among nodes and from publishers | 21 | |
| The loop, the scheduler, the collector and the rest | 34 | |
| Sealers | 18 | Three for twelve nodes. A larger registry shares them |

The first four rows are the work itself, at 147 us, and v0.1.0 takes about 530. **So with no fixed cost left at all, the gain would be 3.6 times, and the aim of 4 is out of reach.**
The target needs 9 us less. What we know of comes in pieces of 2 or 3: one pairing for a primary's own terms and the top openings together,
goroutines that keep their grown stacks, and ticks of 0.5 s while calm. None is built.

## One beat for all chores

A later profile of twelve small nodes and five sealers was flat, and nearly all of it waited for cold caches: a lone read took 0.5 ms. These are its shares.

| Reads | Jobs, commits and the WAL | Sealers | The nodes' transport | Their loop | Their scheduler |
|--:|--:|--:|--:|--:|--:|
| 30% | 20% | 16% | 8% | 7% | 7% |

So even with no pulse, ping or check-in at all, the gain would be under a fifth, and fewer of them would slow a failover. Instead pulses, pings and the check of the data folder now fall on
the quarter seconds of the time of day, so that they reach a node together. In 18 pairs of epochs, in turns, the old timing took 0.89 to 1.19 times the CPU, with a median of **1.02, which is within the noise**.
The nodes' transport fell from 7.8 to 5.6% in one pair of profiles. We had estimated 5% in all. With 30 nodes on a machine this [made reads late](quiet-nodes.md#late-reads), so nodes now have offsets.

With all the other speed work of 031fc70a, the shape sealed 5,031, 5,395 and 5,494 writes for each CPU-second, in turns with 3,922, 3,618 and 5,093 for b9282241.
**That is 1.28, 1.49 and 1.08 times, so two pairs of three miss the target of 1.3.**

Holding lone reads for 20 ms, so that two share a wake-up, would save about a tenth. It would make every read ten times as slow, and we did not build it.
