# Thirty thousand nodes

## The problem

[10,080 nodes had collapsed](ten-thousand-nodes.md#the-collapse-of-10080-nodes), and nothing had been run with 30,000. A run of that size takes a thousand cores, so there could be only one.
We first ran 10,200 again, then ran each part that grows with the nodes at its full size, and rehearsed the faults with a few hundred.

## 10,200 nodes again

This is fef60b8b on 51 virtual machines of six cores, with five sealers and twelve load machines of four. Every load machine wrote to every primary. Each row is one run of 40 or 50 s.

| Sealed a second | Cores in the nodes, and on their machines | Late writes, % | Late reads, % | The same on the best load machine |
|--:|--:|--:|--:|--:|
| 41,400 | 77, 112 | 0.37 | 10.9 | 2.9 |
| 101,900 | 97, 137 | 0.30 | 13.9 | 4.9 |
| 193,700 | 122, 173 | 10.1 | 29.4 | |

Nothing collapsed, and no answer was wrong. After a power cut the shards were back in 46 s, but the clients never caught up with their backlog.

- **The hosts made most of the late reads.** They stole 9 to 14% of the median server's time, and over half of the worst one's. Of bare TCP handshakes 1 to 4% took over 25 ms. A load machine's late reads rose with its own stolen time, to 55%.
- **The rest came early.** At the lowest rate, the best load machine had 42% late in the first 2 s, and under 1% in most stretches from 10 s on.
- **Shards that flickered between two and three copies were not our fault.** On seven machines, each with 19% or more stolen, an fsync took 18 to 75 ms in the mean and often over a second. Their nodes then say that they are stuck.
- **The nodes read 6 kB a second each from the disk.** We took that for reads that missed a cache. It does not grow with the load, so it is probably the scrub.

## What would have broken

`research/standins` ran five real sealers of three cores against 30,000 stand-ins. Those had kept the schedule of one seal in two seconds, and now attest each second as light nodes do.
A sealer took 0.9 cores and the leader 1.4, of which its loop was a quarter of a core. The last notice came 0.25 to 0.35 s after the seal. A tenth of the nodes leaving, their return, and the leader's death each cost under 3 s.

| What | At 30,000 nodes | Now |
|---|---|---|
| A node without notices goes round the sealers, one every 4 s | A sealer has places for 13,333 connections, so each move was a handshake. With sealers that could not seal, the 7,500 a second took two of each one's three cores for as long as we watched | A node stays a millisecond longer for each node before it, which makes about 2,100. It leaves as soon as ever if its home is down, or a peer shows that others get notices |
| Each node fetched the key's manifest at its first start | 8 GB from the sealers. 10,200 nodes waited for up to 35 s | From 1,000 nodes on, `init` puts it in their folders, as links to one file for each machine |
| A node reported its health after each notice, and its attestation later | 6 to 7 packets a second for each node, or about 40,000 for each of five sealers | Good health on a beat rides with the next attestation, since the plan goes by the offbeat. That leaves 5 |
| Nodes took the request for a standby connection as the sign of a crowd | Beyond 31,000 nodes the sealers stop asking for those, and all nodes would have worked in the same moment again | A notice says each by itself |
| `bench` asked every node for its CPU time, before and after a round | With 10,080 nodes that part of the load was not judged in time | Beyond 4,096 nodes it asks none, and `machines.sh` sums the machines' own samples |

These were well: `init` takes 33 s and 1.2 GB, a status has 3.4 MB and takes 0.4 s, a plan takes 0.1 s, and a node without data starts in about 25 ms of CPU.
A node that serves the whole map to a client holds up to 137 MB for a minute.

We could instead have had a sealer that cannot seal tell its nodes to stay. It cannot know whether the others seal without it, and a node's peers do.

## The first read of a small node

A node prepared all the fixed points of its pairing for its first check. That is 11 ms and 4 MB of garbage, in the first read of every primary, and in the first hedge to every backup.
A plain check takes 1.2 ms and a prepared one 0.3. The first six checks are now plain, and each later one prepares one point, so none takes over 3 ms.

The store's buffers were one stretch of huge pages. On a small node the first write touched 2 MiB of that, and the collector counted 4 MiB as live and allowed as much garbage again. A store with under 16 MiB for buffers now keeps none.

With both changes, an idle node with eight replicas holds 11.4 MiB of its own, against 15.7. One with one replica and the brief's load holds 14.7 to 15.3, against 17.8.

## What a node costs

`scripts/small-nodes.sh` ran 150 nodes with 41 shards at 1,000 writes a second, which is each node's share among 30,000. Figures are for one node and one second, from one run each on a busy machine.

| Each primary hears from | CPU, ms | Wake-ups | Packets of writes | Of reads | Of peers | Of the sealers |
|---|--:|--:|--:|--:|--:|--:|
| 24 publishers | 5.2 | 43 | 22 | 8 | 10 | 7 |
| One, as with `bench --own-range` | 3.4 to 3.8 | 23 | 3.6 | 4.7 | 8 | 5 |

Half of all packets are bare acknowledgements. The profile is flat. Its largest parts are the curve sums of batches with 6%, the log's writes and fsyncs with 7%, Go's scheduler with 7%, the root's signatures with 4% among three sealers, and the collector with 4%.
