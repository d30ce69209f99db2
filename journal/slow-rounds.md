# Rounds on slow disks

An offer that misses its seal is lost. A node found the size of its round by trying, which cures lateness that comes from work. A slow disk makes a round late whatever its work:
on the sealers it [took the time of halved epochs](bugs/halving-starves-transactions.md), and on the nodes [that of the usual round](bugs/slow-disks-starve-transactions.md).

## Options

| Option | Result |
|---|---|
| The leader compares what halved and whole epochs take | Not built. Rounds vary severalfold anyway, and a halved one that is late cuts the limits of the next whole one |
| The leader halves only while its own seals are quick | Not built. It cannot see a slow home or a long link |
| Only start the second round again after a late notice | In the simulation, 600 transactions in ten epochs with fsyncs of 45% of an epoch, against 1,717 without halving. It is kept for single late notices |
| **Each node times its notices** | Chosen. From 30% on, the simulation takes about as many as without halving, and at 20% twice as many |
| **A round leaves time for two appends** | Chosen. A batch may find another append under way |
| That alone, with a round of at most 60% | At 25% the shards were late by turns, and 24 epochs took 480. With early offers from there on they took 1,392 |
| Believe a disk after two epochs | A disk that was slow alone then brought two more interim seals before its primaries left. So it takes five |

## Figures

Four nodes with 16 shards shared two cores, with epochs of 2 s. 6,400 senders committed transactions of four keys, beside 100 plain writers of another publisher. `strace` delayed each fsync.
These are transactions sealed in a second, from 20 to 50 s, in single runs on a host with other tenants. Some runs are of builds on the way, which believed a disk sooner.

| Delay, ms | Before | After |
|---|--:|--:|
| None | 1,370 | 1,725 |
| Sealers, 300 | | 1,096 |
| Sealers, 450 | 302 | 652, 549 |
| Sealers, 650 | 13, 19 | 335, 473 |
| Sealers, 900 | | 299 |
| Nodes, 200 | 1,258, 871 | 528, 1,003 |
| Nodes, 300 | | 1,087 |
| Nodes, 400 | 31 | 707, 779 |
| Nodes, 500 | | 330 |
| Nodes, 650 | 0 | 0 |

With the sealers and the senders on the nodes' two cores as well, two runs at 400 ms on the nodes gave 198 and 655.
At 200 ms, runs of builds that differed in nothing that applies there gave from 334 to 1,258. Halving now comes and goes at that delay, so plain writes took 2 s beside the backlog, where they had taken 1.15.

With 300 plain writes a second and no transactions, these are the median and the slowest acknowledgement in seconds, from one run each:

| Delay, ms | Before | After |
|---|--:|--:|
| All nodes, 100 | 1.53, 2.62 | 1.66, 2.70 |
| All nodes, 200 | 1.89, 2.99 | 1.99, **3.08** |
| All nodes, 300 | 3.75, 5.01 | 2.35, 3.40 |
| One node, 250 | 1.44, 2.70 | 1.39, 2.47 |

## What still loses rounds

A build that printed each batch showed two more losses. Neither stopped transactions.

- The leader may call a part whose four epochs end with that very seal. Its node gives it up, and on a shard with few pages all offers behind it are dropped. That follows several late rounds.
- The leader times early offers from the start of the main round, so it raises their limit too far. In the simulation at 25%, every other round was late.
