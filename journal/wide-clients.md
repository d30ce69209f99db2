# A client that writes to thousands of nodes

## The problem

On 1,000 machines each of 48 load machines sends 9,500 writes a second to 2,820 nodes: 3.4 a second to each. With a linger of 0.15 s
nearly every write is a packet, a wake-up and a signature of its own. v0.1.0 was spared that by `--own-range`.

A rehearsal at a sixteenth hides it, since 180 nodes hear from three clients. So each load machine ran 16 publishers. That gives a node its
48 clients, and a load machine its 2,880 streams. On twelve small nodes, 48 publishers cost a third more than one: 2,921 writes a
CPU-second against 3,863, one run each. Reading the streams went from 3% of a node to 14%, and the signatures from 4% to 13%.

These machines' tunnels make a packet dear. A one-core machine was a third busy with 700 packets a second each way, and a load
machine passes about 16,000 answers a second.

## Sending

| Option | |
|---|---|
| A longer linger | Every write that misses the round waits longer. The limit of 3 s has no room for it |
| The node leaves its sockets unread until its round | It saves the wake-ups, but no packet and no signature |
| Fixed shifts of nodes, which leave in turn | Dropped unmeasured. A lane that waits from its own first write gathers more in the same time |
| **The node says how long it rests** | Chosen. A write waits in the client and not in the node, and is answered no later |

A node gives the time to its main round only if that round took the whole last epoch. A busy one wants its work early, and says nothing. Each lane
opens at a random time in the last third of the rest, since 2,820 messages at once would keep the client's reads waiting.

Our first version closed a lane half a round trip before the round, and took the round trip from the dialling. Thousands of streams are dialled at
once, so that was far too long. We mended that together with the lead below, and do not know how many of the late answers it had caused.

A busy client with few nodes waits too, for half of what is left of the rest each time. That is about 6 messages an epoch for 17, and a link that
carries the load at all has time to carry what was held.

Two loops fed themselves. A node on a slow machine closed batches early, which ended its clients' rest, tripled their messages and filled its core.
So a few writes now stay one batch. And each burst of held writes made a node take itself for busy and pulse to all its peers, until it judged that over an epoch.

## The answers

With that, a client that only read had 0.15% of its reads late, and the load machines 3 to 8%. We suspected `bench`'s collector, or the popular keys.
Intervals of 0.1 s, summed by their place in the epoch, showed otherwise:

| Reads over 25 ms, % | The 0.2 s after a seal | The rest of the epoch |
|---|--:|--:|
| A reader on a machine of its own | 1.3 | 0.1 |
| A reader in another process of a load machine | 40, then 13 | 0.1 |
| The load itself | 58, then 50 | 0.9 |

So the reads queued in the machine's network, behind 2,880 answers. One stream for each node had not been enough. Each stream to a large registry now has a slot, and asks its node
to answer 0.12 ms later for each slot before it. That costs the last of 2,820 streams 0.34 s of the limit. The slots belong to the process, and a client with a few streams has no delay.
A node grants the delay only as far as its own round leaves room, since a long lead and a late slot together can pass 3 s. That last change has not been rehearsed.

## The lead

2% of the acknowledgements were still late. Three nodes share a core, and have their rounds at the same moment, so that core was full for about 0.2 s of the
0.3 s before the seal. A node timed only its own jobs. After a miss it was cautious for a few epochs, and then missed again.

It now times each round until its batches are attested, and leaves twice the slowest of the last minute. On nine machines with 48 publishers,
late acknowledgements went from 2.1% to none, and late reads from 0.43% to 0.09%. That is one run each, and the second had fewer reads.

## Its connections and its memory

With 3,000 nodes a load machine held 6,000 connections and 0.6 to 0.9 GB. **Most of that memory was not the client's.** `bench` keeps a ballast of 256 MiB and lets the heap triple, and it
reaches 390 MiB beside nine nodes. `research/retries/held` finds 28 KiB for each node that is read and written, which is 82 MiB for 3,000.

A client uses only primaries while all is well, so 8,192 shards mean at most 16,384 connections, however many nodes there are. Any lower bound makes some requests pay, since keys fall evenly on the shards.

| Option | It costs | |
|---|---|---|
| Keep a connection | 14 us for a bare exchange, both ends together | Chosen, up to a bound |
| A new connection for a read | 83 to 90 us, and a round trip | What reads pay beyond the bound |
| A new connection for a write | 1.1 to 1.2 ms, and three round trips | What writes pay beyond it |
| The same, with TLS resumed | 0.93 to 1.0 ms | Not worth keeping tickets for. The exchange of keys and the checks of certificates stay |
| A few nodes relay the reads | 16,000 reads through one of 40 nodes took the servers 7.6 to 8.5 CPU-seconds, against 5.3 to 5.6, of which 3.1 were for idling. The p99 was 23 to 43 ms, against 10 to 15 | Dearer than a new connection. A config with a `front` does it |
| A few nodes relay the writes | Not built | It is the only way to far fewer connections without handshakes. Credit, rates and unsigned publishers all rest on the publisher's own connection |
| Reads share the stream of writes | Not built | It halves the connections, but saves only 2 KiB a node, and reads would lose the port that gathers them |

So a client's connections share one pool. Beyond 20,000, or three quarters of the limit on files, a new one closes the longest idle of a random few. With a limit of 80 files and 40 nodes, `bench` used to fail, and now ends with nothing refused.

An idle connection for reads now has no buffer, which took the heap from 18.2 to 14.8 KiB a node. The stacks measured 11.6 KiB against 9.6, for a reason that we did not find. A goroutine for each frame took them to 8.4, which is not worth its two switches.
The rest is TLS. The map of 30,000 nodes takes 48 MiB, so a client of the full registry should hold about 260 MiB and as much garbage. That is an estimate: no client has been run against thousands of nodes since.
A change of that map took 51 ms and 19 MB of garbage. One that names no node now shares the list of nodes, and took 21 ms and 4.5 MB. [Since then](ten-thousand-nodes.md#clients) it takes 0.9 ms.

The TypeScript client has no such bound.
