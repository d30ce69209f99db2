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
