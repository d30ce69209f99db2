# Transactions across shards

A registry's publish is several writes, and a reader must never see some of them without the rest. The keys lie in any shards,
sealing may wait for none of those (R3), and the sealers see no record. [docs/protocol.md](../docs/protocol.md#transactions) has the rules
that came of this. This entry has the design and the nodes' side. The models are in `research/transactions`.
Offers have since come to share [one commitment](one-commitment.md).

## The idea

Commitments add. So a shard can tell the sealers what a transaction would do to its commitment without doing it, and the sealers can
add up just the transactions that every shard has offered. The seal is the one commit point that there already was.
An offer is good for one epoch, so no lock or intent has to survive a failover, a split or a repair.

| Design | Result |
|---|---|
| Two-phase commit, with the sealers applying a prepared delta for a shard that is down | Not built. A root would show a state that no replica has, and prepared pages would be locked against plain writes. |
| Each shard offers two cuts, with and without all its transactions | One miss drops the whole group. In the model of 8,192 shards, nothing committed. |
| Each shard offers a cut for each prefix of its list | A miss still spreads: 38% were refused. |
| **One delta for each transaction, which needs only the earlier ones on its pages** | 94.6% took one epoch, and 99.98% at most two. Chosen. |

Those figures are from `load`, with 20,000 two-shard transactions a second, 0.1% of shards late, and 5% of transactions straddling a round.
The model in `protocol` ran 50,000 times without a violation, and caught all of 18 weakened variants.
With the real store and curve, the deltas added up in 300 of 300 epochs. They did not in 64 if a part could split a page, and in 123 if needs were ignored.

## Choices on the nodes

| Question | First plan | What was built, and why |
|---|---|---|
| How a batch says what it does | A list of writes, and two optional fields for a split | One typed action: requests, a commit or a split. Version 3 is used only where version 2 cannot say the batch, so older WALs, chain hashes and the published vectors are untouched. |
| How a replica gets a commit batch | It builds it from a bitmap and its offering batch | The shard's state carries the batch whole, for about 45 more bytes. A replica that lags, or is being repaired, just holds it until the rest comes. The primary also passes it on, or a mirror would need a repair for each notice that it missed. |
| Which plain writes bar an offer | Those "of this cut" | The batch names the sealed cut that it was closed on. Otherwise offers would depend on which notice a replica had when it computed them. A backup attests none if that is not the true cut. |
| How offers are computed | By applying each part with the store's `Apply` | On private copies of the pages. `Apply` edits cached pages in place, so each offer would have left the cache at a state that may never be sealed. |
| How offers travel | A hash in the attestation, and the list in a later message | Both in the attestation, which needs no new relay. At full scale the lists would delay plain attestations. The leader accepts a repeated attestation, so they can still be parted. |
| How taken parts enter the chain of ids | Merged into the cut's entries | As a second list, whose hash the leader can compute from the offers. Nobody attests it. |
| How readers wait for a commit batch | Each reader waits | The node shows the epoch once its commit batches are applied, or after 250 ms. They go first in the queue for the cores. That delays all the node's answers by their computing, but needs no lock in the read path. |

Offers never split a page, so parts that all append to one page cost their square. A batch stops offering at a million rehashed records, which is 128 parts of 128 keys.

A commit batch keeps the fences, so the offering batch splits and merges the pages that its parts would write. The first version judged a page by its present size. A test that
deleted 100 records by transactions alone then left all 25 pages in place, since each was emptied after its last visit. A page now counts as sparse by what its parts
would leave, so it takes in empty neighbours. Pages that one epoch empties together still stay until a neighbour is written or slots run out.

## What the simulation found

Its clients send transfers, and transactions on the keys of the plain writes. Its model takes from the cluster only which parts each commit batch names.
No seed has shown half a transaction or a wrong answer. One of the first 1,000 showed a cluster that sealed plain writes and never a transaction.
Its nodes were too slow for any main round. A late write gets the next seal, but a late offer is lost, and the models had no clocks.

A shard whose main rounds keep missing now offers as soon as an epoch begins. It does so for two epochs at first, and for up to 32. One limit is left:
a notice, a batch and its attestation must fit in one epoch. That is about ten hops, and the simulation committed with one-way delays of an eleventh of an epoch, but not of a tenth,
and with fsyncs of 28% of an epoch on every node, but seldom with 33%.

Of 5,000 seeds on the merged code, two failed. In one, the leading sealer reached no node, and the detours took the path past an epoch of 0.5 s. The seeds now ask for a transaction
beside cut links only if twelve hops fit. In the other, a retry got `unknown` inside its two minutes. A replica had been repaired from a peer that could not read its ids,
and that peer then lost its disk. The cut had no commit batch. The replica had attested it, so a repair now also takes the ids that its own replica had computed.
They are only in memory, so [a restart before the repair still loses them](bugs/restart-before-repair-loses-ids.md).

## Collapse under load

Three nodes and three sealers shared three cores, with 96 shards and 600,000 records. Each transaction put four random keys, or 128, for 20 s, or 15 s where marked.
The machine had other work, and each figure is one run.

| Version | 1,500 a second | More | 20 a second of 128 keys |
|---|---|---|---|
| As designed | p99 18 s, and 3% refused | At 4,000, 28% were sealed | 2 of 399 sealed |
| Ranks of favour, new parts last, and a budget for each round | p99 13 s, all sealed | At 4,000, 33% | 54 of 399 |
| Waiting parts take no room in the window, nor do tried ones | p99 3.1 s | At 3,000, 33% | None |
| The same, but tried ones do | | At 3,000, 32% | |
| **Room for one round of parts, whether waiting or offered, and none from refunds** | p99 3.1 s | At 3,000 for 15 s, all: 1,620 a second | All, p99 6.2 s |

The runs of 128 keys followed the others on one cluster. Plain writes beside the last row had a p99 of 2.9 to 3.1 s, against 2.4 s on an idle cluster.

The models assumed that a transaction's parts come at about the same time, and that a round has time for all that wait. Three things broke that.

- **Torn transactions.** One that arrives between two nodes' rounds is incomplete, and takes down all that need it. With a write to every other page, that is nearly all.
  New parts now go last, in their order of arrival, so the torn ones have no dependants. From their second round on, all primaries order them alike, so none can deadlock.
- **Late rounds.** A backlog that is too much for one round makes it miss the seal, and so never shrinks. `pace.Budget` cuts what a round takes after a miss. We expected this to
  be the cure, and it was not: the log showed ten epochs in a row with no late batch and next to nothing taken. It stays for limits that a node cannot time. On narrow links in the
  simulation, 500 transactions took 11 epochs with it, and were not done in 20 without.
- **Nodes that drift apart.** This was the main cause. A node gave credit for every part that it had offered, and so the most when its offers were in vain. It ran
  several rounds ahead of its partners, and gave up its parts before theirs had a turn. The first guess, that parts needed more credit, cured 1,500 a second and made overload worse.
  With credit for just one round, the node that is ahead has to wait, and about 97% of offers were taken in overload.

A tester then sent transactions of 1 MB whose other shard was dead. Their parts were the oldest, and filled each batch, so 28 of 75 transactions of another publisher timed out.
A batch that cannot have all the parts now gives each publisher an equal share, for the first of its own.

The price is that transactions use the cores only in the main round and just after the seal. Those cores were about a third busy at their limit.
Offering early under load would raise that limit, but would cost plain writes most of an epoch, so lateness that a smaller budget may cure does not count toward it.

## A stall is not an overload

At [the full size](full-size.md), one of two runs of 10,000 transactions a second had a p99 of 7.3 s, on nodes that were 7% busy. The simulation shows how: one late epoch cut the budget to a third,
and it grew back so slowly that a backlog built up for ten more. We cannot tell from that run's logs that this was its cause.

Five nodes got 300 transactions of two shards in each epoch of 1 s, and were then slowed for a while. These are the epochs that the slowest transaction took, and for how many epochs any took more than one:

| Stall | Before | Now |
|---|---|---|
| One node, one epoch | 9, for 15 | 2, for 1 |
| All nodes, one epoch | 6, for 14 | 2, for 1 |
| All nodes, four epochs | 8, for 17 | 7, for 7 |

Lateness that begins with usual work is now taken for a stall. Its first epoch cuts nothing, and later cuts are undone by tripling. Lateness during that recovery is believed, as before.

| Also tried | Result |
|---|---|
| Only excuse one epoch, if the one before had as much work in time | Not run in the simulation. It leaves out a load's first epoch, and any longer stall |
| Take any lateness for a stall, unless the budget was binding | Tripling overshoots the backlog, so the next miss looked like a stall again. At twice the capacity, the budget's own test did 28% of it, against 66% |
| The same, but only once until a whole backlog has been in time | 65%, and 64% against 65% at a hundred times the capacity. A sudden flood lost two more epochs |

Real processes then ran in turns: three nodes and three sealers on three cores of a busy machine, with 48 shards. They got 600 transactions of four keys a second for 26 s, and all nodes were paused once for 1.8 s.
The new program also had the appeals of parts and the ranks for contested keys.

| | Before | Now |
|---|---|---|
| Acknowledgement p99 | 5.3 s, never, never | 4.4, 4.5, 4.4 s |
| Late | 24%, 79%, 79% | 7%, 7%, 7% |
| Refused | 0.5%, 63%, 62% | None |
| Keys sealed a second, of 14,000 offered next | 5,102, 5,187, 8,455 | 5,193, 5,067, 7,877 |

No primary was banned in that overload. Harder stalls still hurt, in one run each. A pause of 5 s left 46% late and 10% refused, and two of 1.8 s left 27% late and 0.6% refused.

## Why writes that keep history can take 8 s

[An independent check](check-after-speed.md) saw them take up to 8.3 s with no fault. Each version needs its own epoch, so writes to one key queue where plain ones would supersede each other.
That load's busiest keys got 0.4 writes an epoch. A model of nothing but that queue, with the same keys and rate for five minutes, has 2% of the writes take three epochs or more, and the slowest five to seven.
So the queue alone accounts for it, and nothing was changed.

## What plain writes pay

`scripts/bench.sh plain` ran in turns on that cluster, at 10,000 writes a second, with no transactions.

| Program | Sealed for each CPU-second | Acknowledgement p99, ms |
|---|---|---|
| b9282241 | 8,487, 9,235, 9,299 | 2,399, 2,423, 2,423 |
| With transactions | 9,138, 10,049, 10,818 | 2,423, 2,376, 2,376 |
| b9282241, an hour later | 8,734, 7,915, 7,263 | 2,423, 2,423, 2,448 |
| With the keepers and the changes for load too | 9,017, 7,806, 8,821 | 2,423, 2,448, 2,423 |

The differences are the machine's noise. In the same turns, `--load transactions` at 5,000 keys a second sealed 4,696, 4,197 and 4,439 keys for each CPU-second,
which is about half as many. Two runs had a p99 of 2.9 s. The third had 7% refused, and reads ten times as slow. We did not find out whether other work on the machine had stalled it.

## Not done

- Every part lists all its transaction's keys, so one of 128 keys in 70 shards sends about a megabyte. A tree over the operations would cut that, but each shard also checks the rights to all keys.
- A backup that gets only a witness of the plain writes will have to read its own pages for the offers.
- The leader's checks were timed alone, at 373 ms of one core for 82,000 offers. No large cluster has run transactions.

## The order of parts

Only time depends on these rules. A primary puts up to 1,024 parts in a batch, or as many as have lately been in time. Favoured ones go first, by rank, then [those that are known to be whole](turns.md), and then the rest, each by their ids' epochs and digests.
New ones go last, as they came. A transaction that was whole and yet dropped is favoured next time, the more for each such epoch in a row, and less if one of its shards has lately let a favoured one down, or [plain writes contest its keys](bugs/plain-writes-slow-all-transactions.md).
A shard whose offers keep missing their seals makes them as soon as an epoch begins.
