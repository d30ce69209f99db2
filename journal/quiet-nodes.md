# A node costs what it does

## The problem

Among 3,000 real nodes with eight replicas each, an idle one took 8.2 ms of CPU, 106 wake-ups and 2.5 fsyncs a second, and 34 MiB of its own. At 30,000 nodes that is 70% of all the work of 200,000 writes a second.
A batch cost 4.7 ms and a write 0.36 ms. With 30 nodes on two cores, 5 to 11% of the reads were late, because all nodes worked at the same two moments.

`scripts/small-nodes.sh` measures all this on one machine. Figures here are for one node and one second, unless they say otherwise.

The profile is flat, and nearly all of it waits for cold caches. So what counts is how often a node wakes, and not what it does then.

## What was built

Each row is one run on a busy shared machine, whose speed varies by half. [The comparison](#old-and-new) has repeated runs.

| Idle | CPU, ms | Wake-ups | Fsyncs | MiB |
|---|--:|--:|--:|--:|
| Before | 4.9 and 7.9 | 104 and 137 | 2.5 | 29 |
| An epoch is checked by its first reader, only the WAL is synced for it, the scrub goes by bytes, and [quiet shards sleep](../docs/failover.md#sleeping-shards) | 2.0 | 33 | 0.19 | 30 |
| Memory is given back at rest, and the pollers sleep | 1.7 | 26 | 0.19 | 21 |

| 30 nodes on two cores, 400 writes a second | Batches | CPU, ms | Wake-ups | Fsyncs |
|---|--:|--:|--:|--:|
| Before | 1.35 | 13.2 and 13.6 | 261 and 283 | 6.3 |
| The changes above | 1.35 | 14.3 | 245 | 4.2 |
| The home watches light primaries, nodes have offsets, and the store takes four beats at once | 1.35 | 11.4 and 8.8 | 132 and 107 | 3.2 and 1.9 |
| [A seal each second](seal-schedule.md) | 2.66 | 19.5 | 244 | 8.8 |
| A backup does its primaries' batches together, and the terms ride with a batch | 2.66 | 12.6 | 118 | 4.7 |

## The options for failing over a quiet shard

- **Slower pulses** cost nothing to build, and make a failover as much later.
- **No pulses until a write comes** leave a dead primary in place, so the first write pays for the whole failover.
- **The home watches**, much as CockroachDB's quiescent ranges rest on a node's liveness. A node sends two small messages a second in place of two to each peer. We chose this. Only the backups' own complaints still move a shard.

## Late reads

Three bursts make them.

1. **The nodes' chores.** They fell on the same quarter seconds, and took half of a machine's cores eight times in an epoch. Nodes now have ten offsets.
2. **Rounds and notices.** With a seal each second, all rounds lay between 10 and 60% of the gap, and the notices' work between 10 and 25%. From 128 nodes on, light nodes' rounds now lie between 25 and 97%.
   The last of them miss the seal, which costs them only the time until it.
3. **The answers, in the client.** A seal each second had cut the time over which nodes may spread them to about 0.1 s. They now have up to 0.48 s, unless a batch has missed a seal.
   Among 3,000 nodes, a load machine's share of late reads went from 10 to 27% with the time that its own host took, and reads of old epochs were as slow as the others. One machine cannot show this burst, so the gain is not measured.

## Old and new

The old program is 8a6c371e. The new one has these changes and others, the seal each second among them.

Idle, 30 nodes of each program ran side by side on the same cores, three times. Each run was measured for 130 s after a rest of 70.

| | CPU, ms | Wake-ups | Fsyncs | Segments sent | MiB |
|---|--:|--:|--:|--:|--:|
| Old | 5.59, 5.26, 5.36 | 95, 94, 92 | 2.5 | 26 | 23.4, 24.0, 24.1 |
| New | 1.36, 1.28, 1.31 | 10.4, 10.3, 10.2 | 0.05 to 0.06 | 4.2 | 13.1, 12.9, 12.8 |

Under load they ran in turns, for 20 s each, on a machine whose speed still drifted. The 132 nodes had their files in memory, and a second such cluster ran beside the new one.

| Nodes, cores, writes a second | Program | Batches | CPU, ms | Wake-ups | Late reads, % | Acknowledgements' p99, s |
|---|---|--:|--:|--:|--:|--:|
| 30, 2, 400 | Old | 1.4 | 14.3, 11.1, 13.3 | 235, 192, 219 | 0.7, 0.3, 0.5 | 2.5 |
| | New | 2.7 | 17.4, 14.8, 13.1 | 186, 152, 160 | 0.7, 0.3, 0 | 1.9 |
| 30, 2, 1,600 | Old | 1.3 | 23.7, 21.6, 21.6 | 382, 370, 365 | 0.5, 0.5, 0.4 | 2.6 to 2.7 |
| | New; the first run was cut short | 2.7 | 22.6, 17.8 | 179, 161 | 1.4, 0.4 | 1.9 |
| 132, 4, 1,760 | Old | 1.5 | 12.0, 12.1, 12.0 | 223, 221, 233 | 4.4, 5.3, 4.0 | 2.8 to 3.5 |
| | New, with rounds until 60% | 2.9 | 14.9, 13.2, 11.6 | 113, 108, 99 | 8.2, 6.8, 2.3 | 2.0 |
| | New | 2.9 | 15.1, 13.6, 11.9 | 108, 102, 97 | 5.0, 3.4, 2.0 | 1.8 |

**Under load a node takes no less CPU than it did, and at 400 writes a second up to a third more.** The gains paid for twice the batches and seals. Between the two rates, one more write cost 0.22 to 0.28 ms, and now 0.13 to 0.21.
What remains for a batch is 3 to 4 ms with either program, so neither cost is halved. **The 132 nodes still miss the limit of 1% for reads.** Spreading the rounds raised their fsyncs from 5.0 to 6.9.

## The floors

These are estimates, for three replicas with warm caches.

| | What cannot be left out | Floor |
|---|---|--:|
| An idle second | Half a notice with its signature, two signs of life, and a wake-up of 30 to 50 µs for each | 0.2 ms |
| A batch that comes alone | One pairing (0.6 ms), three attestations and their checks (0.3), three fsyncs (0.3), and five messages (0.2) | 1.4 ms |
| A write that comes alone | Its message and its answer (0.08 ms), three page updates with their curve sums (0.06), and a quarter of a read | 0.15 ms, or 0.3 if each read is its epoch's first |

A large node shares each of these among hundreds of writes. A small one cannot, unless the nodes of one machine become one process.

## Prices

- A dormant node stores one beat in 32. If the sealers and a shard's three dormant members stop at one moment, it is [served at an epoch up to a minute old](../docs/protocol.md#without-sealers) until a sealer is back.
- A node that has never been a keeper writes its root file once in two minutes. Until it has replayed its WAL, a starting sealer learns only that root from it.
- A fault that only cuts a sleeping or watched primary off from its backups is found about a second later.
- A backup tells a full link by the pulses that overtake a multiproof. For a time it [did so less surely](bugs/narrow-link-carries-unused-multiproofs.md).
- The first read of an epoch on a small node pays for a pairing.
- A small store is scrubbed at 2 kB a second, and the lock on the data folder is checked every 5 s.

## Wrong guesses

- Huge pages for the program's text would spare the cold TLB. They gave 8.87 against 8.76 ms.
- Sleeping shards would help under a light load too. They gave nothing there, since every shard gets a write in three beats.
- Sending notices in pieces would shorten a seal of 30,000 nodes. `BenchmarkSeal` took 162 to 242 ms before and 192 after, with 1.9 to 2.4 CPU-seconds for five sealers and no sockets. It only frees the loop.
- Five clusters of 132 nodes could be measured side by side. Their one disk was full at some 2,500 fsyncs a second. In five runs of six, with either program, about half of the writes or more were late, or the load did not end.

## What is left

[The next entry](ten-thousand-nodes.md) goes on from here.

- With a seal each second, 30,000 nodes cost the sealers about two cores before any socket, and each still reports its health after every notice. No run has had that many.
- An overloaded machine makes its nodes' peers look late, which wakes them all and adds to the load.
- A light shard closes a batch each second. A round every 1.3 s, off the seals' grid, should save a quarter of them, and was not tried.
- A node with a budget of 1 GiB or more keeps the tables of its huge pages at rest. That was not measured.
