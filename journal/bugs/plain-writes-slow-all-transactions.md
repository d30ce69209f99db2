# With few pages, plain writes to the keys of some transactions slow all transactions
State: fixed
Kind: broken promise
Found by: a run of `record` on a new cluster

**How it showed.** Each shard had one page, and a third of the transactions shared keys with plain writes. With epochs of 2 s, the median transaction took 5 to 11 s.

In the simulation, 30 transactions come in each epoch, and 20 of them have only new keys. With plain writes to the keys of the other ten, the median of those 20 took three epochs, and the slowest four.
Without the plain writes, none took more than two.

**Cause.** An offer needs the earlier ones on its pages, so a transaction that loses a key to a plain write drops all that follow it there. It fades as a registry gains pages.
[The entry on their order](../transaction-clients.md#the-order-of-dropped-transactions) has the model, and why plain writes are not held back.

**What is fixed.** A primary remembers the keys that plain writes have taken while parts named them, and marks the parts that have one. The leader ranks their transactions after the other favoured ones.
An untouched transaction may still be dropped once, but then goes ahead of all that might drop it again. These are its epochs in five seeds:

| | Median | Nine in ten | Slowest | Contested ones sealed, of 120 |
|---|---|---|---|---|
| Before | 2, 3, 3, 2, 3 | 3, 4, 4, 3, 4 | 3, 4, 4, 3, 4 | 45, 31, 27, 39, 25 |
| After | 2, 2, 2, 2, 2 | 2, 3, 3, 2, 3 | 3, 3, 3, 2, 4 | 44, 37, 36, 35, 31 |

A key that several parts would write now counts as contested too, which often foretells a plain write. Of 20 seeds, 13 broke the limit of two epochs without that, and one with it.

**What is left.** The first plain write to each key cannot be foreseen, and still costs an epoch. In the second half of each run,
the last transaction of every epoch took two, where it had taken up to four. Real processes were not timed again.

**Why no order can fix that.** Take transactions that all write one page of shard C, and each another key of shard A.

1. A page's digest is a hash, so C's delta for each holds only if those before it are taken. To bear any losses, C would need a delta for every subset.
2. A and C close their batches at about the same time, and offer once in an epoch. So C has chosen its order before it can know of a plain write that reaches A just before that.
3. That write must be in this epoch's root, since no transaction may delay it, and no transaction of the epoch may then write its key.
4. Let it hit the transaction that C has put first, on a key with no earlier plain write. All the others are dropped. In the next epoch the same can happen to whichever is first then.

Nothing that the nodes have seen tells that transaction from the rest, so every order can lose one epoch for each such key. A fix has to give up one of the first three:

| Way out | Price |
|---|---|
| Digests of pages that add up | A new commitment, and new proofs for every verifier |
| A second round, in which shards compute the exact sum of what the leader has chosen | The seal would wait for shards, and a plain write that came between the rounds for the next epoch |
| Hold the plain write back for an epoch, or let the transaction supersede it | Each breaks a promise to plain writes |
| Let plain writes follow the offers | A plain write would void every offer on its page, and not just those from its own key's on |
| [Halve the epoch](../halved-epochs.md) after such a loss | The dropped ones would still wait half an epoch, and one publisher could double the seals at will |
| One more delta for each offer, for its page without it | Twice the curve work, and it bears only one loss on a page |

None was built. Ranking inserts above updates would suit the test, whose untouched transactions have only new keys, but no load of updates.

**Fix.** The proof takes the pages as given, and they are not. [Favoured parts now get pages of their own](../favoured-pages.md), so a transaction that has been dropped once needs no other, and the marks are gone.
None takes longer than it can without the plain writes, which is two epochs. That needs a free slot for each, which a shard with few pages has, unless its registry was made with a few dozen slots.

**Tests.** `TestPlainWritesDelayOnlyTheTransactionsThatShareTheirKeys` has shards of 16 slots. `TestTheFirstPlainWritesDelayNoOtherTransaction` has 64, and judges the slowest transaction of each of 200 seeds.
