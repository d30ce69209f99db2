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

With that, 30,000 stand-ins were whole 11 s after the sealers' restart, and each sealer had 6,400 connections. That is one run. The runs without the change did not end in the time that we gave them, on a machine whose host took much of its time, so they are no comparison.

We could instead have had a sealer that cannot seal tell its nodes to stay. It cannot know whether the others seal without it, and a node's peers do.

## The first read of a small node

A node prepared all the fixed points of its pairing for its first check. That is 11 ms and 4 MB of garbage, in the first read of every primary, and in the first hedge to every backup.
A plain check takes 1.2 ms and a prepared one 0.3. The first six checks are now plain, and each later one prepares one point, so none takes over 3 ms.

The store's buffers were one stretch of huge pages. On a small node the first write touched 2 MiB of that, and the collector counted 4 MiB as live and allowed as much garbage again. A store with under 16 MiB for buffers now keeps none.

With both changes, an idle node with eight replicas held 11.4 MiB of its own, against 15.7, in one run of each. One with one replica and the brief's load holds 14.7 to 15.3, against 17.8.

A small node also made its write buffer of a mebibyte and its workspace for curve sums anew every 10 s, which for the buffer was nearly every use. They now last for 32 and 512 uses.
That took its page faults from 17 or 18 a second to 10, and 0.8 MiB off its memory. Its CPU time did not measurably change here.

## What a node costs

`scripts/small-nodes.sh` ran 150 nodes with 41 shards at 1,000 writes a second, which is each node's share among 30,000. Figures are for one node and one second, from one run each on a busy machine.

| Each primary hears from | CPU, ms | Wake-ups | Packets of writes | Of reads | Of peers | Of the sealers |
|---|--:|--:|--:|--:|--:|--:|
| 24 publishers | 5.2 | 43 | 22 | 8 | 10 | 7 |
| One, as with `bench --own-range` | 3.4 to 3.8 | 23 | 3.6 | 4.7 | 8 | 5 |

Half of all packets are bare acknowledgements. The profile is flat. Its largest parts are the curve sums of batches with 6%, the log's writes and fsyncs with 7%, Go's scheduler with 7%, the root's signatures with 4% among three sealers, and the collector with 4%.

## The run

This is one run of 3f840d6a, with 30,000 nodes on 150 virtual machines of six cores, seven sealers, and 24 load machines that each wrote to every primary. The first start took 25 s. It sealed 204,000 writes a second for 400 s, and no answer was wrong.
The servers' counters and logs were not fetched, so we do not know how many cores were in use.

| Phase | Writes | Late reads on the third best, the median and the third worst load machine, % |
|---|---|---|
| The first 30 s | Up to 16% late, and the slowest took 25 s | From 16, 25, 48 down to 1, 3, 25 |
| Then, with no fault | 0.0 to 0.2% late | 0.1 to 1.7; 1.5 to 8; 12 to 76 |
| Eight machines are cut off for good | 2% late for 10 s, 0.15% refused, and the slowest took 17 s | 0.6 to 2.3; 3 to 8; 15 to 58 |
| A tenth of the nodes come and go | Mostly under 1% late, and the slowest took 15 to 26 s | 1 to 4; 3 to 11; 18 to 60 |
| A power cut everywhere | Within their limit after about 55 s | |

**The limit on reads was missed, with 9 to 14% late in all.** Most of those were on load machines whose hosts took their cores. No server can mend that. The eight best had 1.3 to 1.9%, and bare TCP handshakes 0.9%.

**The slowest writes are those of shards that lost two members.** Eight machines of 150 take two members from about 60 of 8,192 shards, whatever the placement. No failover helps such a shard, since no write is sealed without two copies.
By the planner's rules it waits 6 s until the members count as down, and then a beat each for a learner, its report and its seat, before it can have a primary and a seal. We did not time those steps.
A shorter silence for a last copy would save about 3 of the 15 s, and would copy shards whenever a host starves two machines. We left it.

**We did not find why the first 30 s are slow.** Here a node that has rested takes twice its usual CPU time for 2 s, and makes about 100 page faults a second for 14 s. On those machines 200 nodes do so together, and a first touch of memory is dear.

## Slow machines

A client left a node that kept stalling. Among 30,000 it asks each primary once in three seconds, so it never learned that. But it asks each machine 16 times a second, and the nodes of one stall together.
A hedge did not help enough: the usual read took 6.5 ms, the hedge left after about 14, and it needed a connection and a backup that had read nothing in that epoch.

| Option | |
|---|---|
| Hedge sooner everywhere | Not built. A tenth of the reads may be hedged, and with so wide a spread we expect those to be used up already |
| Send a slow machine's reads to the backups | Not built. The reads that show its recovery would be a quarter of all its reads, and would be as late as before |
| **Ask both at once, while the primary's machine is slow** | Chosen. It costs one more read for each of that machine's. Only machines with eight nodes or more count, since a large node's backup pays much for a read |

A machine is slow beside another if the mean of its last 32 replies is half as long again, and 2 ms more. The quicker backup is also the first to be hedged to.

We ran 144 nodes as 16 machines, and stopped each machine at random with `research/late-reads/steal.py`: three for 88% of the time, and the others for 20 or 25%. The clients took turns, for 20 s each.

| Late reads, % | Before | After |
|---|---|---|
| As this machine is, where a read takes 2 ms | 2.41, 0.29, 0.62 | 0.43, 0.54, 0.43 |
| The same, with the slow ones stopped for 65% and the others for 30% | 0.75, 1.19, 0.72 | 0.94, 0.26, 0.94 |
| With 4 ms added to each read and 3 to each first one, so that a read takes 6.3 ms | 1.49, 1.14, 1.96 | 1.13, 0.68, 0.43 |

So it gains only where a hedge comes too late, which is the case on the virtual machines. It does nothing for a load machine that is starved itself.
Our first version ended a read twice, since a read without a goroutine expected only one reply. That made `bench` panic, and the test now has the case.

A client kept 15,000 connections with 20,000 files, and wanted 16,384, so by our count one read in six needed a handshake. It now leaves at most 1,536 files for other uses, and keeps 18,464. We have not measured what that gains.

## An idle node

`scripts/small-nodes.sh 0` ran 60 nodes with eight replicas each, for 40 s after a rest of 50. The two programs ran side by side on the same three cores, three times. Figures are for one node and one second.

| | CPU, ms | Wake-ups | Fsyncs | Its own memory, MiB |
|---|--:|--:|--:|--:|
| fef60b8b | 1.04, 1.11, 1.03 | 7.3, 8.1, 7.2 | 0 | 14.3, 14.1, 14.0 |
| a9ce7ce0 | 0.87, 0.93, 0.97 | 7.2, 7.9, 7.6 | 0 | 12.0, 11.7, 11.7 |

A dormant node stores one beat in 32, and that fell outside these 40 s. A shorter run that included it had 0.19 fsyncs a second with either program.
