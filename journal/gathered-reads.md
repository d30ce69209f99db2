# Lone reads are gathered in the node

This follows [cold-reads.md](cold-reads.md), and reverses its finding that gathering in the node gains nothing. Figures are from a shared AMD EPYC
virtual machine whose speed moved by half within minutes, so only runs taken in turns compare. They are from `perf`, in us for each read of the registry mix.

## The problem

Three one-core nodes with 192 shards took 5,000 writes and 15,000 reads a second.

| | One to a request | Batched by the client |
|---|--:|--:|
| Openings | 26 | 13.5 |
| Pages, values, ranges and encoding | 25 | 21.5 |
| HTTP and its system calls | 28.5 | 10 |
| The scheduler, for writes too | 10 | 7 |

A lone read paid for a whole pass of the stencil with half of its lanes idle, an inversion, a thread's wake-up, and a second `read` that found nothing.
Its floor is the 13 us of a batched one, plus a socket's write and read. Those take 13 to 16 us here, half of it in delivering to the client over loopback.

## Options

| Option | |
|---|---|
| Park each request's goroutine for 4 ms | Tried before. The timers and wake-ups took back all that the proofs saved |
| Let one goroutine answer for those that are runnable | Not built. It shares the lanes, but keeps the empty read and the wake-ups |
| `io_uring` | Not built. It saves the entries into the kernel, and the time is in TCP |
| **One worker polls the connections itself, and proves what it finds together** | Below |

After two requests for a key, a connection is lent to the port's worker. Its descriptor leaves Go's poller, which would still wake a thread for each request.
The worker waits for nothing but requests. Reads that need the disk, or are paced, go together to another goroutine. Anything else, such as a range, a refusal or
a client that reads slowly, goes back to the connection's own. Only Linux gathers, and only on the port without TLS.

### When to pause

At 5,000 reads a second a worker that never pauses finds one request at a time. A pause of 1 ms gathers about seven. But a client that waits for each reply
would then make 700 requests a second in place of 10,000, and nothing in a request tells the two kinds apart. So the port measures its rate without pauses, and pauses
only while requests keep coming at that rate. In a model, such clients keep over 97% of their speed, and independent readers are gathered for 60 to 90% of the time.

## What each change gained

These are single runs, in the order of the work, in the shape above. The machine's speed is shown by the writes' cost for each read.

| Change | Part | Before | After | Writes, before and after |
|---|---|--:|--:|--:|
| Gathering, with a fixed pause | All of a read, with the scheduler | 89 | 54 | 30, 25 |
| | The stencil | 14.4 | 5.4 | |
| | Reading the socket | 6.2 | 2.5 | |
| The same at 1,000 reads a second for each node | All | 195 | 154 | 286, 217 |
| The same without a pause | All | 195 | 197 | 286, 257 |
| A table of openings that makes no garbage | The cache of openings | 2.0 | 1.7 | 25, 26 |
| Most shards skip the cache of pages | Asking it | 1.1 | under 0.8 | 25, 26 |
| A range's values are hashed in lanes | Its values | 1.6 | 1.8 | 25, 26 |

So at 1,000 reads a second gathering gains nothing beyond the machine's own change, and a port now pauses only from 1,500. The last three rows are within the noise.
We kept them for the garbage that they no longer make: a read of a hot key allocates nothing.

## The result

Three nodes and three sealers shared two cores, with 96 shards, 4,000 writes and 12,000 reads a second for 6 to 8 s. Each cell has the runs in order, and the same client sent all of them.
A read's cost includes the whole scheduler. There are only two turns, and the last row ran some minutes later, in turns with the third run of the row before.

| | A read | Writes, for each read | Read p99, ms |
|---|---|---|---|
| Batched, before | 47, 55 | 28, 34 | 31, 41 |
| Batched, now | 33, 57 | 17, 26 | 12, 14 |
| Alone, before | 62, 97 | 22, 41 | 28, 266 |
| Alone, pausing on a timer | 70, 83, 69 | 25, 31, 34 | 154, 37, 55 |
| **Alone, pausing on the worker's thread** | 62, 41 | 24, 15 | 12, 10 |

The writes became cheaper too between the two builds, so they are a poor yardstick here, and no gain in a batched read's cost is shown. Busy one-core nodes had meanwhile come to keep spare threads, and a timer
then woke two of them for each pause: the scheduler took 14 to 17 us, and now takes 7 to 9.

So 6,000 reads a second for each core kept the limits. One run at 8,000 cost 53 us a read and had **a p99 of 148 ms**. At 1,000 reads a second for each node, a lone read still costs about 90 us, and its wake-up.

One client asked one node for absent keys, one at a time, beside 4,000 writes a second. The round trip was 175 us at the median and 1.0 ms at p99 for shards that the node led, and 264 us and 1.6 ms for those that it backed up.
Their pages were in memory. A backup that must read its disk was not measured.

## What went wrong

- **A lost wake-up.** A worker that has been busy for 1 ms yields, by muting and unmuting its epoll so that the runtime's poller rings. But Linux does not ring for an
  entry that is still on its ready list. The worker then slept until the next request, and a client whose connections were all waiting sent none. We first blamed
  the load generator for the collapses, and then the pause. A test that hung on a crowded machine showed it.
- **Pausing at any rate.** At 33,000 reads a second a pause needs about as many connections as a client has. Ports no longer pause above 20,000. This was changed
  before the lost wake-up was found, so its own effect is not known.
- **A backlog in sockets is invisible** to the runtime's measure of waiting goroutines, by which a node knew that it was overrun. The worker now reports it.
- **Readers that flee a stall.** A client that moved reads to cold backups after 30 ms made each cost twice as much, and the cluster never recovered. Clients now stay with a primary that answers.
