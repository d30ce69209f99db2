# One stream to each node, and credit

## The problem

In v0.1.0 every group of writes was an HTTP/2 request that stayed open for its seal, and every client with a write under way
asked for the map and the root three times a second. So a write from a crowd cost 2.5 times one from a large client (from the design study).

Overload was met by refusing writes that had already been read. The client had three brakes to keep that from taking the cores:
a rate for retries, a lower one after `overloaded`, and a longer linger. The importer had a fourth, and the API two allowances.
At five times its capacity the release sealed between 2% and 30% of what this design does, and refused a small publisher's writes along with the flood's.

Unless a table says otherwise, it is from virtual machines of 8 cores that each ran three nodes, three sealers and the load, pinned
apart. Those machines differ by a factor of two, so only figures from one machine, taken in turns, compare.

## The roofline

A lone write cannot cost a node less than waking a thread, one read that brings it, one that finds nothing more, and its
decryption: we estimate 15 us here. Its answer is nearly free if it shares a frame with the rest of the seal's. In a profile of the crowd
(9,000 writes a second, a busy machine) the stream took 8% of the nodes' time, or 26 us a write, and the three checks of its signature 37%.
In the plain shape the stream took 1 us a write. So the signatures now bound the crowd, and no change to the stream can gain a tenth.

## The stream

| Option | |
|---|---|
| One long HTTP/2 request | Rejected. Each frame still passes between three goroutines, and its flow control counts bytes until they are read, not until they are sealed |
| A protocol chosen in the TLS handshake | Rejected. It needs refusals, routing and proxies of its own |
| **An HTTP/1.1 upgrade** | It has all of those already, and any language's HTTP library can open it |

The node speaks first, which costs a cold write one round trip. In return a paused node or a bad certificate is found
before anything is sent, so those writes are refused and not in doubt. Nodes tell their streams of each new map and epoch, which ended the polling.

| Crowd of 1,000 at 4,000 a second, 4 server cores | Sealed for each CPU-second | Acknowledgement p99, s | Read p99, ms |
|---|--:|--:|--:|
| v0.1.0, unsigned | 1,491, 1,500, 1,568 | 2.8 to 2.9 | 253 to 483 |
| The commit before the stream, signed | 1,211, 1,162, 1,378 | 2.6 to 4.1 | 232 to 671 |
| With the stream | 1,910, 1,905, 2,277 | 2.4 | 12 to 17 |

So its own gain is 1.6 times. On a development machine with a load average of 60 to 130 the same three pairs gave 1,208 to 1,900, 958 to **764**, and 713 to 1,499.
The bad run also refused 4,375 writes. Its cause was not found, and it did not recur on quiet machines.

In the plain shape, at 15,000 a second, it gained nothing that shows: 7,596, 7,247 and 6,362 before, and 6,870, 7,973 and 6,413 after.

| Crowd of 1,000 at 20,000 a second, 12 server cores of a quiet 32 | Sealed for each CPU-second | Acknowledgement p99, s | Read p99, ms |
|---|--:|--:|--:|
| v0.1.0, unsigned | 1,852, 2,079, 1,925 | 3.0 to 3.1 | 498 to 1,061 |
| Signed, with the stream and the other work up to then | 3,144, 3,326, 3,204 | 2.7 | 18, 17, **48** |

That is `SEALERS=3 NODES=3 SHARDS=128 MAX_SHARDS=128 RECORDS=1000000 PAGE_RECORDS=52 DURATION=36s scripts/bench.sh crowd`, and 1.66 times the release.

After [the work on small nodes](fixed-costs.md#doing-less-in-each-epoch) we ran a third of that, with the same 1,000 publishers: 6,700 writes a second to 44 shards on 4 server cores.

| | Sealed for each CPU-second | Acknowledgement p99, s | Read p99, ms |
|---|--:|--:|--:|
| v0.1.0, unsigned | 2,031, 1,843, 2,174 | 3.1 to 3.4 | 795 to 905 |
| Signed | 3,902, 4,165, 4,454 | 2.4 | **35**, 20, 24 |

A fourth run, with a p99 of 17 ms, reported each 0.1 s. Over half of its late reads came in its first second, we think while the 3,000 streams were dialled, and most others just after a seal.

## Credit

The node names a window of undecided bytes. The question was how senders share it.

| Option | |
|---|---|
| Stop reading, and let TCP push back | Rejected alone. Writes in socket buffers are in doubt at a failover, and cannot be canceled or sent elsewhere. It remains as the enforcement |
| One queue for the window, first come first served | Rejected. Credit comes back only at a seal, so a small write behind a loader always waits an extra epoch |
| Equal parts | Rejected. A thousand small publishers would leave a loader a thousandth |
| **One level for all, by max-min fairness** | Light senders never wait, and heavy ones share what they leave. It is one number for each node |

These were reasoned about, and only the last was built. Three details took thought.

- **Whose patience runs.** If waiting for credit counted, a large import would fail on a slow cluster, as before. If it never
  counted, a backlog for a dead shard would take hours to fail. So it does not count while the node is deciding other writes.
- **A refusal returns its credit at once**, so a node without a quorum would read a whole backlog over and over. Refused
  credit comes back over a second, and retries take turns with new writes. That is the one brake that remains.
- **Newest first** would let an open-loop sender recover from a backlog at once, but would scramble a sorted import. So the queue is in
  order, and such a sender sets `MaxCreditWait`.

A crowd of 200 sent 1,000 writes a second to two server cores, while an unpaced loader added 500,000 records. Three machines:

| | The loader took, s | The crowd's acknowledgement p99, s | Its writes refused |
|---|--:|--:|--:|
| v0.1.0 | 35, 54, 26 | Over 1% refused, twice; 7.0 | 1,496, 1,258, 0 |
| Credit | 22, 16, 17 | 3.9, 4.0, 4.4 | 0 |

## Five times the capacity

The same crowd, and for 20 s a second load of 100,000 writes and 25,000 reads a second. Writes decided a second, after the first 4 s:

| | Machine 1 | 2 | 3 |
|---|--:|--:|--:|
| Offered 22,000, about the peak | 17,000 | 22,900 | 22,000 |
| v0.1.0, offered 100,000 | 3,900 | 400 | 8,200 |
| Credit alone | 4,400 | 8,300 | 10,200 |
| Credit, and reads paced | 19,100 | 17,900 | 27,600 |

**We had guessed that credit would be enough.** It held up when only the writes were too many. But reads run ahead of jobs, so
five times the reads took three quarters of the cores, the window shrank to match, and smaller batches cost more. So `pace.Flood` holds reads
to a third of that rate while writers wait. It does nothing unless the reads are already queuing for cores.

With it the crowd lost no write, where the release refused 570 to 4,922. Its acknowledgements were back under 3 s, and its reads under 25 ms, within
6 s of the flood's end. The release's acknowledgements took 4 to 16 s.

What falls short:

- Machine 2 reached 78% of its peak, not 90%. Machine 3 may not have been at its peak with 22,000.
- The pace needs 4,000 reads a second for each core. In one later run of nine, on a machine that was losing much time to its host, the
  writes fell to 3,000 a second. Probably its nodes never served that many. A lower threshold would cut honest reads beside an import.
- During any overload the crowd's p99 is 4 to 5 s. A node's work is timed without the reading and checking that come before it, so the
  window is a little too large, and now and then a whole epoch's batches miss their seal.

Three cures for the last were built, and none was kept. Writes decided a second on five machines, with 2,000 reads a second:

| | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| As it is | 28,600 | 21,800 | 46,500 | 26,800 | 39,700 |
| Close batches as soon as half a window waits | 27,700 | 23,900 | 28,700 | 39,500 | 27,800 |
| The same, with a window of 80% of an epoch and not 90% | 34,000 | 28,300 | 39,700 | 50,300 | 32,400 |

Neither differs by more than the noise, and the crowd's p99 stayed above 4 s. The third widened the window by the batches that had missed their seal, so that the cores do
not idle afterwards. Under the full flood its median was 30,200 against 25,300, but the crowd's p99 rose from 4.6 to 5.6 s, and it recovered more slowly.

## Requests

A `PUT` over HTTP/1.1 now goes through the lean server, and a certificate is read once for all its requests. The primary's CPU for each of 1,000
a second, everything included, in us:

| | HTTP/1.1 | HTTP/2 |
|---|--:|--:|
| v0.1.0 | 321, 248, 393 | 450, 340, 469 |
| Now | 210, 184, 186 | 379, **415**, 246 |

## Between nodes: nothing to gain

In the plain shape the transport and its TLS took about 4 us of a write's 96. `BenchmarkBatches` puts both ends at 2.2 us a kilobyte, of which
42% is the kernel and 21% AES. TLS makes a system call for each 16 KiB. Gathering its records into one call gave 1,992, 1,812 and 1,899 us a megabyte against
2,223, 2,214 and 2,159. That is a quarter of a microsecond for each write, so it was dropped. What a message costs a small node is the waking of threads; see [fixed-costs.md](fixed-costs.md).

## The limits

The window of that time counted a write until its seal. [flow-control.md](flow-control.md#the-limits) has today's.

The window is divided by max-min fairness. Every stream, and every publisher's requests together, may hold up to one
**level** of credit, set 20 times a second so that the window is just full if light senders go on as in the last few seconds. So a
crowd takes what it needs and loaders share the rest. Senders that all start at once are stopped at one and a half
windows, except for those within an equal part of it.

Reads run ahead of a node's jobs, so a flood of them would starve writes. When writers fill the window and over 4,000 reads a
second for each core have queued for three pulses, the node lets a third of that rate through. It looks again every 10 s.

A node that holds twice its limit, and at least 16 MiB, first gives up the batches that have gathered behind its repairs, so that only
those shards are repaired again. Failing that it drops other primaries' batches, and is repaired later. A node that is
short of disk or memory says so in its pulses, and [shards then refuse puts](../docs/store.md#running-out-of-room).

## Saving messages

A publisher saves messages by holding its writes for the node's rest, less a round trip and the 25 ms that they may wait unread.
Such a publisher can also spread a seal's answers, with a different `Shardroot-Answer-Delay` of 0 to 500 milliseconds in each GET.
