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
