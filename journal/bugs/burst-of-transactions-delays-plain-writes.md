# A burst of transactions can make another publisher's plain writes miss a seal
State: fixed
Kind: broken promise
Found by: a model that traced backlogs of transactions
Test: `TestAHugeBurstOfTransactionsDelaysNoOthersPlainWrite`

**How it shows.** In the simulation, with epochs of 1 s, plain writes beside a burst took up to 2.2 s. On real processes that shared two cores, about 1% took over 3 s.

**Cause.** A shard's last batch had both its plain writes and its parts. A node finds how many parts a round has time for only by trying, so a burst's first rounds are late as a whole.

**What was tried.** [Halved epochs](../halved-epochs.md) cut the late plain writes from 4.9% to 0.9% in one pair of runs, but they begin only once a round has been late.

**What is fixed.** On a node with several publishers, the plain writes now get a batch of their own, and the parts follow once that is computed. `TestABurstOfTransactionsDelaysNoOthersPlainWrite` shows it.
These are the late ones of 180 plain writes in the simulation:

| Transactions in the burst | 300 | 600 | 1,500 |
|---|--:|--:|--:|
| Before | 19 | 24 | 35 |
| After | 0 | 0 | 15 |

In two pairs of runs with four real nodes on one core and epochs of 2 s, the slowest plain write took 2.2 and 2.3 s, from 3.0 and 3.0. As many transactions were sealed.
It costs such a shard one more batch in each round that has both kinds. Shards that offer early keep one batch.

**What was left.** A first batch of parts that took longer than a whole epoch was still ahead of the next epoch's plain writes. Only a limit on a round that has never been tried would end that,
and it would cost an epoch to the bursts that fit.

**With [a seal each second](../seal-schedule.md),** every shard that has both kinds closes its plain writes first, unless it needs a whole beat for its offers. In the simulation with beats of 2 s, the slowest
plain write that was answered took 1.7 s beside 300 transactions, 2.7 s beside 600, and 5.7 s beside 1,000 or 1,500. Those fill the links for longer than the limit, which no schedule makes up for.

**Fix.** A node that has plain writes now tries at most three times the parts that it has had time for, or 450 parts of one key for each core if it has had none. A busy node may try as much as its plain writes are. The plain writes that follow a late batch
need all of it on the links first, so nothing but a limit keeps them from waiting. With beats of 2 s, no plain write now misses a seal beside 600, 1,500 or 3,000 transactions. Without the limit the slowest took 2.7 s in each.

**Cost.** The first large burst on such a node takes up to two epochs more than it would have, if it would have fitted. A node without plain writes is not limited.
When 2,000 transactions and 15,000 plain writes a second began together on three new nodes, the transactions of the first 4 s took up to 5 s, and no plain write was late.

The test had allowed one and a half beats, with beats of 1 s. No write that just misses a round can keep to that, with or without a burst. It now allows two gaps between seals, which is stricter for beats of 2 s.
