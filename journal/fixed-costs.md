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

Timer slack is kept to processes of one core. With more, a thread that steals work sleeps for 3 us first, and would
sleep for a millisecond. The sockets are the same for every server.
