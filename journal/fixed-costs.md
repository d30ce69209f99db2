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
3 us a write, and it keeps the log out of the file cache. A program that is built with cgo gets no timer slack.

## The result

Twelve nodes, three to a core, with three sealers, at 1,680 writes a second, in turns:

| | Sealed for each CPU-second | Acknowledgement p99 |
|---|--:|--:|
| The release | 1,588, 1,418, 1,124 | 2.24 to 2.26 s |
| Now | 2,392, 2,592, 2,228 | 2.40 to 2.42 s |

**That is 1.5 to 2.0 times, and the target of 2.5 is missed.** In the profile that remains, reads are the largest part, at about twice
the cost of computing batches. Much of a read is the one packet that answers it.
