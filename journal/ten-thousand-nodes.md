# Ten thousand nodes and more

## The problem

With 3,000 real nodes no rate kept the limit on reads, and [a batch and a write cost as much as before](quiet-nodes.md). The brief has 30,000, and a process may have only 20,000 open files.
We read the code for whatever grows with the nodes, ran real sealers against 12,000 stand-ins, and profiled 132 real nodes on three cores.

## What would have broken

| What | At 30,000 nodes | Now |
|---|---|---|
| Every node fetched the whole map within 50 minutes, and loaded it from its disk at each start | About 12 MB in each, and as much garbage. That is more than the rest of a small node | A map that takes over an eighth of the read path's memory is only on the disk, until a reader needs it and no sealer answers |
| While no root comes, a node calls on each sealer in turn, and leaves those connections open for 45 s | Each of five sealers had 12,004 connections from 12,000 stand-ins. It has places for 13,333, and refused newcomers beyond that | The connections that have long been unused give way |
| `init` gave all the lanes of nodes the same groups, and made only as many as there were shards | On 300 machines, 82 led all the shards, and 54 had no replica | A machine has 81 or 82 replicas, and 26 to 28 primaries |
| The scrub read a mebibyte at once, and then rested for 8 minutes | The nodes of a machine start together, so all made some 4,000 reads in the same moment. That was 9% of the 10 s that we profiled | A small store's pieces have 60 KiB |
| `machines.sh fetch` made two requests for each folder and one for each file | 90,000 requests to one Python server | One archive for each machine |

With 8,000 files, which is the ratio of 30,000 nodes to 20,000, the 12,000 stand-ins were all up after 57 s, and no sealer had over 5,200 connections. With files to spare it took 38 s,
and the leader used 0.6 cores and 1.3 GB. `init` takes 18 s for 10,000 nodes. **Nothing was run with 30,000.**

## Three nodes share all their shards

The profile of a small node is flat: no part has over a tenth. What counts is the number of messages, fsyncs, jobs and pairings, and [placement](placement.md) decided those.
A node with eight replicas was in six groups. So each of its three batches went alone to two of twelve peers, and five more came alone from five others.

In a crowd a node is now in one group for each eight of its replicas, and one member leads all the shards of a group. A machine is still in six groups, since its lanes take different ones.
So the chances of losing a quorum are as they were, and a dead machine's load still goes to twelve others. A dead node's goes to two.

## Late reads

We summed the late reads of 132 nodes on three cores by the tenth of a second in which they ended. **All of them lay in the two tenths after a seal,** where 20 to 33% were late.
A notice costs a node over a millisecond: it checks the root's signatures, stores the cuts, syncs its log, proves its answers and reports. With 44 nodes on a core that is 60 ms, and the kernel shares the core evenly between them and a read.

| Option | |
|---|---|
| Do that work on threads that yield | Not built. A node of one core runs Go code on one thread, so its own readers would wait behind a thread that every other process outranks |
| The sealers send notices over a longer time | Not built. It also spares their links, but a reader who needs the epoch must then wait for it |
| **The node leaves the notice in its queue** | Chosen. Any other event, or a reader who waits for the epoch, brings it at once. So the order of events is as it was, and the state machine cannot tell it from a slow link |

Each node has its own time, up to 0.35 s later, and no later than 0.55 s after the seal, since the next plan wants its report. Its answers could wait until 0.7 s already.

## The collapse of 10,080 nodes

At about commit ea8a196b, 10,080 real nodes ran on 112 virtual machines of two cores. They started in 28 s, and an idle one took 3.8 ms a second.
Of 40,000 writes a second 14,000 were sealed. **Even at 10,000, a quarter of the writes and two thirds of the reads were late.**

The machines were not full. The clue was that a node's longest pause for garbage averaged 0.36 s, with a heap of a few megabytes. A job that had taken 10 ms of wall time made the next one run on a thread that yields.
On a crowded machine every job takes that long, such a thread waits for all the other processes, and Go waits for it whenever it stops the world. So nodes stalled, and lost their shards.
Each failover then sent a frame on every stream, and cost every client 21 ms.

- A node of one core that uses under 5% of it never yields. That goes by its CPU time, which a crowd does not lengthen.
- A stream hears only of the changes that concern its node.
- A light backup logs an epoch with its next batch, which saves about half of its fsyncs.

258 nodes on two cores showed the same collapse: 175 of 1,030 writes a second were sealed, and 99% late. Now 966 were, and 0.3% late, though 35% of the reads still were. That is one run each. [The next entry](thirty-thousand-nodes.md) has 10,200 nodes and 30,000.

## Clients

A client's connections were [already bounded](wide-clients.md#its-connections-and-its-memory), by the shards and by its files. We built no relay for writes: only one node in three now leads any shard, so 3,000 nodes
need a third of the streams. Among 30,000 nodes a client may want 16,384 connections, and has 15,000 with 20,000 files. The pool now closes those for reads first. In a model of that client,
1.4% of the writes need a handshake, against 8.4%.

A change of the map now copies the routes that it leaves alone, and takes 0.9 ms. One that brings a new address still takes 42.

## A second batch in a beat

It stays. With one, a write waits up to 2 s for its batch, 0.75 s for the seal and 0.5 s for its answer, which is over the limit of three. Closing a batch only when its oldest
write needs it would skip about 5% of them at five writes a second. A round every 1.5 s would save a third, and add 0.5 s to the slowest writes. It was not built.

## Results

`scripts/small-nodes.sh 0 1760` with 132 nodes on three cores, which is the load that 3,000 have at 40,000 writes a second. The folders were in memory, and other work had the same cores at a lower priority.
The program from before this entry and that of 2e3b1b6b took turns. The second also has other changes of the same days. Figures are for one node and one second.

| | Before | After |
|---|---|---|
| Idle: CPU, ms | 1.94, 1.95, 1.98 | 1.56, 1.53, 1.41 |
| Idle: its own memory, MiB | 34, 31, 27 | 15, 17, 18 |
| CPU, ms | 13.3, 6.6 in a run that collapsed, 10.6 | 6.9, 5.7, 5.7 |
| Wake-ups | 113, 89, 96 | 32, 28, 35 |
| Fsyncs | 6.5, 5.8, 6.6 | 2.0, 2.2, 2.5 |
| Late reads, % | 18, 45, 3.9 | 0.73, 0.36, 0.15 |
| Late writes, % | 0.07, 34, 0 | 0, 0, 0 |

So the load costs 4.2 to 5.3 ms beyond idling, where it cost 8.7 and 11.4.
One more run of each, at 1,760 and 5,280 writes a second, parts that. **A batch went from 2.5 to 0.8 ms. A write got no cheaper:** one more, with its share of the reads, took 0.10 ms before and 0.13 after,
which is about what it takes on a large node. At the higher rate 16% of the reads were late before, and 2.3% after.

## What is left

- A group of three sends 20 messages a second: 7 pulses, 4 attestations, 3 reports of health, and 3 each of batches and terms. Pulses could ride with batches, and reports with attestations, for about 5% each.
- A node on a virtual machine took twice the CPU that it takes here, and we do not know why.
- Each client holds the whole map, which is 48 MiB for 30,000 nodes.
