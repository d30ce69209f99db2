# A second round for a backlog of transactions

This was replaced by [a fixed schedule of seals](seal-schedule.md).

Beside other publishers' plain writes, [the round cannot come forward](turns.md#what-else-kept-a-backlog-alive). A backlog then lasted as long as the load.

## The loop

A build that printed each round ran ten nodes on two cores, with 2,000 plain writes a second beside the transactions. Without a backlog, a round took 1,775 transactions in 330 of its 590 ms.
After a burst it sealed about a third fewer than that load, and so never caught up.

- The limit is found by trying, and a round that is a little too large loses nearly everything. About a third of the rounds took under 300.
- The commits of a full round delay the answers, which shortened the next round to 450 ms.
- Where one node was full, the others offered new parts in vain.

## Options

| Option | Result |
|---|---|
| Let plain writes follow the offers | Not built. An offer's delta holds only for its pages as they were, so each later write would void the offers on its page, and all that need them. Conditions would also be tested too early |
| A limit that never overshoots | Not built. The time for the same work varied threefold between rounds, so a safe limit would be under the load |
| **A second round, with an interim seal in the middle of the epoch** | Chosen. Each half is an ordinary epoch, so no rule of safety changes, and plain writes are sealed sooner |

A node is *pressed* if its room is less than what waits whole, plus as much as the last round took. The leader halves an epoch if several nodes, and over one in 16,
are pressed and cannot bring their round forward. While they are, no new part is offered before it is called. Epochs under 1 s have no interim seals, and are never halved.

## What went wrong on the way

- The first build kept the epoch's opening phase at 40%, which left the first round 100 ms. It sealed a third of what the old program did.
- A shard that needs most of an epoch for its offers got none taken. It now sits halved epochs out, and while any node has one, every other epoch is whole.
  To let it forbid halving would let any one shard of thousands bring the loop back.
- An appeal ended after eight epochs, which were then too few regular ones to show a censor. The seal in the middle now uses up none.

## Figures

[The recovery benchmark](recovery-benchmark.md) ran its mixed load at 5,600 keys a second, once for each cell. These are the percent of transactions that took over 3 s, from 60 to 80 s after the trigger.
The two programs ran on different machines of one kind, and the host withheld 5% of the old one's CPU time and under 1% of the new one's.

| | Restart | Burst | Pause | Loss | Leader |
|---|--:|--:|--:|--:|--:|
| 28176cdc | 99.7 | 84 | 97 | 0.4 | 0.4 |
| Halved epochs | 0.5 | 0.4 | 1.3 | 0.4 | 0.3 |

The simulation has no such noise. With 100 transactions in each interval and a burst of four intervals, they were late for about 18 more without halving, and for about 5 with it.

## Costs

While a backlog lasts, the sealers make twice the seals, and nodes and archives keep twice the epochs. That was not measured at the full size.
The cores are busier then: on two that were saturated, 13 to 16% of reads were late, against 6 to 10%. A few dishonest nodes, over one in 16, can keep epochs halved.

Halving needs notices that come within about a quarter of an epoch. [Slow disks and rounds](slow-rounds.md) has what happens otherwise.
