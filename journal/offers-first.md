# Offers and dated batches go before plain writes

## The problem

On 24 dense one-core nodes, 64 to 77% of transactions and 29 to 58% of kept writes were late at a load that made 1% of plain writes late. The machines were a quarter idle.

Our first guess was that only plain writes could use the seal between beats. All three kinds use it. What differs is the price of a miss. A plain batch takes the next seal, and is usually still in time.
An offer is lost, and so are its three partners. A dated batch is rolled back.

[`research/mix`](../research/mix) shows the same on one machine: six nodes with cold pages on three cores, 128 shards, and 8,000 plain writes a second with 6% as many keys in transactions and 2% kept.
There 0.9% of plain writes were late, 83% of transactions, and 54% of kept writes. A build that printed every batch and job showed five causes.

| Cause | What it did |
|---|---|
| Offers came last | Four shards in five have a part in each epoch. All of those closed their plain writes at once, and their parts afterwards. So every offer waited for nearly all of the round's writes, on two nodes. 22% missed their seal |
| The budget took the blame | A late round cut the parts to their floor of 150, though they were a tenth of the work. The load needed 160, so the backlog never drained. Further misses then gave shards a stride of two |
| Two waits for the disk in each shard | A trial read its pages, and its guess read them again, one shard after another, on all three replicas. That was 0.8 s of a node's 5 s, and 60% of all its batches' waits |
| Dates allowed for the whole node | A kept shard has plain writes too, and closed its dated batch behind them. Its date allowed for the node's whole backlog, and so was often two epochs away. The shard then took writes only in every other epoch |
| Batches yield to everything | They were only 9% of a core on the real nodes. But their threads get a fifth of another's share, and stopped yielding only after 0.5 s of lag. A job of 280 writes took up to 325 ms after a seal |

## What was built

- **Rounds pace shards with parts,** like any others, if the writes are more work than the parts. When the work under way would last past 95% of the gap, the remaining shards offer their parts alone. Their writes go first in the next round, and get a fifth of it in any case.
- **The parts' batch has no writes.** Those that came since the shard's turn cost it a second round of curve work.
- **The budget stays above a third of the plain writes,** and a batch that waited for its turn does not count toward a stride.
- **A job reads the pages of all its parts at once,** and keeps them until the guess.
- **Kept shards go first** in the round and in the queue for the core, and a date allows only for the backlog of dated batches.
- **Jobs with offers or dates stop yielding** while the node's delay is over half a gap. Sealed cuts are stored after the round, and not in it.

## Measurements

These are single runs on 24 dense nodes, with 22,680 plain writes a second, their reads, 456 kept writes, 342 transactions and a hot shard. Other changes came between them.

| Percent late | Plain | Transactions | Kept |
|---|--:|--:|--:|
| Before, in stretches of 10 s | 0.3 to 1.8 | 43 to 91 | 5 to 56 |
| With all but the last point, over 30 s | 1.5 | 1.8 | 0 |
| The same with 7,500 more plain writes | 15 to 24 | 9 to 18 | 0 to 22 |
| Before, with 11,340 more | 2 to 8 | 88 to 100, with up to 83% refused | 48 to 66 |

The one machine's speed varied by half from minute to minute, so runs in turns said little. Two rivals were therefore switched by the clock within one run, every 8 s.

| Switched within a run | Offers that missed, of about 6,000 | Shards that closed their writes |
|---|--:|--:|
| Jobs yield | 235 | 4,268 |
| **They do not** | 55 | 4,845 |
| **Shards without parts keep their place** | 122 | 4,821 |
| They go last | 168 | 4,292 |

Late reads showed no difference there. In a second such run, which grew overloaded, taking shards in three quarters of the time for their work made 1,405 offers miss, against 812 at the full time.
A last call at 105% of the gap made 1,399 miss, against 818 at 90%, and closed 16% more shards' writes. We took 95%.

The first points were not timed apart. Pacing, the budget and the dates together gave 6.6% of plain writes late, 4.3% of transactions and no kept write. Reading the pages at once then gave 4.6% and 1.4%, in one run each.

## What it costs

**Plain writes give out sooner past the knee,** as the table shows. Before, transactions had collapsed by then, and cost nothing. A shard with an offer takes no batch until the seal, so all its plain writes
must be computed between a notice and the next seal's transit, which is three quarters of the time. Only batches that could follow an offer would change that. They need the commit batch to come after them in the chain, which is a new format.

**A transaction costs about three times what its four writes would.** The 342 added five points to each node's 23% of a core. A shard has one or two parts in an epoch, so each pays for a batch, a guess and a commit batch of its own.

| Cost of the first version | What was done |
|---|---|
| Paced one by one, shards woke every backup in every step. Sending, logging and switching threads took 5 s more of 155 | A round takes the shards of each route together. Transactions added 9 to 11 points before that, and 5 after, with other changes between |
| An epoch with offers sends three copies of terms. Each amended the last stored cut, and the next epoch's three could push the sealed one out of a backup's three places. Its readers then derived terms | Each copy amends the one before, and six may wait. On one machine the nodes then sent 157 and 168 MB in 20 s, against 206 and 213 in turns with those. Slow openings were rare there in both |
| Under overload, inquiries after refused transactions read every shard's ids from the disk again and again, which was 11% of the nodes' CPU | Cuts stay in memory for up to 16 more beats while inquiries need them. That was not measured under load |

## Not tried

- One batch for the writes and the parts. The backup that stands by would need multiproofs in place of state diffs.
- Reading the pages of waiting writes while the shard waits for its seal. That would move a third of a primary's work out of the round.
