# Transactions in the sealers and the clients

[Transactions across shards](transactions.md) has the design and the nodes' side. This entry has the leader's choice among offers, the clients, and how histories judge them.

## The order of dropped transactions

An offer needs the earlier ones on its pages, so one incomplete transaction drops all that follow it there, and all that follow those elsewhere.
The design gave each that was whole and yet dropped a bit of **favour**, which puts it first next time. A shard that then failed to offer a favoured part was
**blamed**, and its transactions got no favour for 16 epochs. Its model had a dead shard and a liar, but no plain writes.

The first run of `record` on a new cluster, with no fault, sealed 30, 19, 6, 4, 0 and 0 transfers in successive spans of 5 s, out of about 65 sent in each. Each shard had one page.
A third of the 20 transactions an epoch shared keys with plain writes. Such a one is whole in one epoch, is favoured, and loses a key in the next. It then drops all the favoured behind it,
and gets an honest shard blamed. Soon every shard was, and nothing had favour.

`research/transactions/ranks` compares the ways out. The figures are the percent of untouched transactions taken within ten epochs, and in brackets within four.

| Order | 8 pages, 20 an epoch, a third among plain writes | The same at 200 | 128 pages and a dead shard | One page in all of them, and a liar |
|---|---|---|---|---|
| No favour | 33 (0) | 4 (0) | 26 (0) | 29 (0) |
| A bit, which blame clears: the design | 39 (2) | 4 (0) | 86 (68) | 99 (96) |
| A bit, and no blame | 65 (0) | 7 (0) | 100 (99) | 32 (0) |
| A bit, which blame lowers | 60 (0) | 7 (0) | 100 (99) | 99 (97) |
| The run of epochs in which it was whole | 100 (21) | 99.7 (0) | 100 (99) | 95 (0) |
| **That run, which blame lowers** | 100 (21) | 99.7 (0) | 100 (99) | 99.8 (97) |

We took blame for the whole cause, and removing it is far from enough. Among the favoured the oldest id went first, and the oldest are just those that keep failing.
The run sorts them out by itself, since they all fall back in the same epoch. Blame is still needed against a liar, but must only lower a rank: where all are blamed, the order is as if none were.
The log now has a byte for each dropped part, in place of a bit. A primary also keeps a part for as long as it is favoured, since its expiry dropped the others too.
With both changes the same cluster sealed 30, 20, 18, 17, 14 and 7, the last span being cut short, and refused no transfer as `conflict`. The rest failed their conditions.

**What is left.** With epochs of 2 s, twice as many of that load come in each, and the median transaction took 5 to 11 s. In the model, 200 an epoch on 8 pages, of which three lose a key in each epoch at random,
leave half untaken after ten under every order. Only pages limit this, so it fades as a registry grows. The cure would be to hold a plain write back for a favoured part. We did not build that: anyone may check any key,
so any publisher could then delay another's plain writes.

## Other changes to the design

| Hole | What was built |
|---|---|
| A condition fails at one shard, and the other parts hold their keys for four more epochs, so each retry waits behind its own remains. The model ended a transaction everywhere at once. | The primary names its failed parts, and the leader marks the others as doomed. Clients wait 250 ms or more after a `conflict`, since the reason may be on its way from another shard. |
| A check barred a later write, so any publisher could stop another's transactions by checking their keys in one that it never sent whole. | The write is offered, and names the checkers. It is dropped only if one of those is left, and they get no favour over it. Putting writers first in each shard would deadlock two that check each other's keys. |
| The search for a bad delta bisects down to single ones, so a liar's 1,024 would cost the seal 2,047 checks. | `CheckLists` stops at the shard. Each round of checks takes at most about 8,192 offers for each core. |
| A hand-back needs a member that holds the sealed cut, and nobody holds a commit batch yet. | The seal leaves that shard's offers out, as it does those of a shard with a grant or a boot on its way. |

The choice and the sums then ran on the leader's loop just before the seal, and [now run in a job](choice-in-a-job.md). `BenchmarkChoice` took 88 to 96 ms for 82,000 offers in 8,192 shards, on a busy machine. That delays the root by as much.
Checking only each shard's sum would cost a tenth of checking each delta, but would have to follow the choice, and a liar could make the leader choose again. It was not tried.

## Clients

In Go a part is a pending write on the node's stream, so it has the credit, routing, retries and confirmation of any write. A request of its own for each part would have needed all of those again.
In TypeScript each operation is a pending write, and those of one shard leave as one part. Either way a split needs no code beyond cutting the parts anew.

- **Doubt is shared.** A transaction is `refused` only if every attempt at every part was. One shard's refusals would nearly do, but a false map can give one shard two parts.
- **A part says which operations it is for.** At first only the missing values showed that, and checks and deletes have none.
- **A transaction waits whole** until each of its nodes has few parts waiting. In a test with one slow node, the other ran 96 of 100 transactions ahead without that.
- **Parts have their own stream, and wait for a shard that is down.** At first they shared a node's credit with plain writes. With one shard paused and parts of 1 MB, that client's
  plain writes to healthy shards then took 7 s at the median. One queue for all held transactions made those of other shards take 12 s, so each obstacle now has its own.
- **A slow link's window does not part them.** After a node had been silent, a client kept only 128 KiB under way. A transaction in 126 shards then never had all its parts
  at their nodes, and `chaos` ended with a healthy cluster that refused it for two minutes. We suspected the nodes' credit, and then the moves; a new client committed it at once.
- **The first refusal that is no conflict starts the patience anew.** Under `chaos`, parts that had waited ten seconds for their turn were given up at a split.
- **A rate lets a transaction in whole.** At first each part paid by itself. At a low rate a node's second part was then refused until the first had expired, and an idle cluster never committed it.

## Judging histories

Each write of a transaction joins its key's story, and what it only checks must hold at the end of its epoch. That is serializability without a search across keys. Every transaction also writes a new key, its marker,
whose proofs say whether one in doubt was applied. Apart from that, 96 accounts must come to zero in each epoch.

The checker first required one outcome for each id, and reported 13 violations in its first run of `chaos`. The ten that it described were transactions whose conditions had failed at two shards in different epochs.
Both answers are true, so it now tests each. Service is demanded only of transactions of new keys, since the others may rightly lose to their rivals.

## Figures

Three nodes and three sealers shared three cores, with 16 shards, 300,000 records at first, and epochs of 2 s. The rows are successive runs of `bench` for 16 s, one each, on a machine with other work.

| Load | Keys sealed a second | For each CPU-second | Acknowledgement p99 |
|---|---|---|---|
| Plain writes, 4,000 a second | 3,625, and the rest superseded | 10,772 | 2.3 s |
| Transactions of 4 keys, 1,000 a second | 4,000 | 5,553 | 2.9 s |
| 100 a second | 400 | 1,981 | 2.5 s |
| The same with `--zipf` | 321 | 1,023 | 14% were refused as `conflict` |
| 2,000 a second | 6,633 | 6,169 | 16% were refused as `overloaded` |
| 4,000 a second | 4,779 | 4,580 | 67% were |
| Of 128 keys, 31 a second | 4,000 | 5,451 | 3.4 s |

Plain writes at 12,000 a second ran in turns on new clusters. Commit b9282241 sealed 16,974, 16,916 and 17,881 for each CPU-second, and the program with transactions
16,951, 18,217 and 14,406. The machine was much busier by the last run. No run has tried 10,000 transactions a second.
