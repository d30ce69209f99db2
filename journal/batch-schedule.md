# When batches close

This was replaced by [a fixed schedule of seals](seal-schedule.md).

## The problem

On one machine a shard gets about 13 writes an epoch, and it closed them in three batches, at 10%, 47% and 72%. Each
batch pays for a copy of the shard's directory and terms, a chain of doublings for each of its sums, three attestations,
and cache misses on three nodes. No other schedule had been measured.

The limit of 3 s leaves little choice. A write that just misses an epoch's last close waits a whole epoch, the rest of
that one, and the notice. So the last close must come at most 0.8 s before the answers, and one batch an epoch means that
all curve work fits in about half a second. Staggering shards over the epoch is ruled out for the same reason.

## How it was measured

The machine's speed changed by up to 40% from one minute to the next: the same two rounds gave 4,279 and then 2,968 writes
a CPU-second. So two clusters ran **at the same time on the same five cores**, with their load generators. Each had 512
shards, 4 nodes, 5 sealers and 1.25 million records, and took 3,750 writes a second, the full load for each shard. Compare
figures only within a row. So small a cluster pays more for each write than the full one, since its sealers' idling weighs more.

## Fixed schedules

These first runs were not yet side by side. They took turns on 1,024 shards at 7,500 writes a second, 16 s each.

| Batches close at | Sealed for each CPU-second | Ack p99, s |
|---|--:|--:|
| 10%, 47%, 72% | 3,167 and 4,062 | 2.65 |
| 47%, 72% | 4,279 and 2,968 | 2.65 |
| 72% | 4,717 and 3,793 | 2.62 and 2.65 |

One batch looked about a sixth cheaper, and in time. But it can be in time only while the work fits, and when it does not,
the whole epoch's writes are late. One such epoch in a run of two minutes is 1.7% of the writes, and fails the p99.

## Choosing by measured cost

So each node measures how long its work takes for each write, and multiplies that by the writes it has been getting.
Reacting to missed seals alone would miss the first epoch of every new load. Past epochs with under half as many writes are
ignored, since a lone write costs a whole pairing, and would make a node expect far too much.

| Side by side | CPUs busy | Sealed for each CPU-second | Ack p99, s | Slowest ack, s |
|---|--:|--:|--:|--:|
| Three fixed rounds / whole early rounds when needed | | 2,763 / 3,123 | 2.65 / 2.73 | 2.76 / 2.84 |
| Always three rounds / **early rounds for the excess only** | 68% | 2,474 / 2,592 | 2.79 / 2.81 | 2.87 / 2.96 |
| The same, just after the preload | 77% | 2,136 / 2,394 | 2.81 / 2.81 | 3.02 / 2.93 |
| The same at 7,000 writes a second | 95% | 3,311 / 3,337 | 2.93 / 3.02 | 3.99 / 4.86 |

The gain is 5 to 13% while there is room, and none on a full machine, which needs the early rounds anyway. To run "always
three rounds" again, make `waryEpochs` in `pace` very large.

The first version used an early round for all shards or for none, and on a half-busy machine it used one most of the time.
Now an early round closes only the excess, in the fullest shards. And the cost is measured from the main round until its
work is done, which is the time that has to fit. Side by side, batches for each shard and epoch fell from 1.7 to 1.1. The
CPU differed by 2%, within the noise, so the second batch is cheaper than the first runs suggested.

## The third replica goes last

A seal needs the primary and one backup. The shard's number picks that backup, and the other's work waits behind all that a
seal needs, for up to 0.6 s. We did not let it skip its work until the seal: it is the cover for a slow first backup.

| Side by side at 5,500 writes a second, two runs at 87% and 83% busy | In order of arrival | Third replica last |
|---|--:|--:|
| Batches that missed their seal | 208 | **0** |
| Ack p99, s | 2.90, 2.87 | 2.84, 2.81 |
| Slowest ack, s | 4.32, 4.07 | 3.02, 2.96 |

## Distance, and small nodes

The main round is timed from the answers, not from the seal, so a slow notice moves it later. No real network with a delay
was at hand. In the simulation, with every process and the client 80 ms from every other, the slowest write took 2.85 s at
300 writes a second and 2.35 s at 10; without distance, 2.61 and 2.21 s (`TestWritesMakeTheirSealAcrossDistantSites`).
Later, 15 real machines 80 ms apart had an acknowledgement p99 of 2.9 s at 150,000 writes a second.

A node with few writes keeps a late round, 0.2 s before the seal, which is two rounds where it had three. Alone, the late one
would lose a whole epoch to each slow fsync.

## What was left alone

After this the node's loop was 6% of its CPU, with nothing in it over 1.5%. **The fixed costs were not halved.**

- Routing a write compares 8-byte prefixes before it visits a shard. The visits were 0.9% of a node.
- The leading sealer looked at all 8,192 shards' claims six times an epoch, 6% of all sealers' CPU. It now looks at those that
  changed: 0.25 to 0.07 s in `BenchmarkSeal`. It also checks as late as its last checks allow, so that fewer are overtaken.
- Points travel uncompressed, and only the leader checks attestations, so neither cost what we had suspected.
- An idle sealer takes 2 to 4% of a core, mostly to wake 50 times a second. Sleeping longer would save under 1% of the full
  load, and its clock is what keeps a starved sealer from starting an election.
- Merging a backup's batches into one step, and making top terms only for the likely cut, were not built. With about one
  batch an epoch there is nothing left to merge or skip.

The fixed rounds were later replaced by one rule: see [flow-control.md](flow-control.md#when-batches-close).
