# With few pages, plain writes to the keys of some transactions slow all transactions
State: open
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

**Tests.** `TestPlainWritesDelayOnlyTheTransactionsThatShareTheirKeys` shows what is fixed. `TestTheFirstPlainWritesDelayNoOtherTransaction` tries other seeds, and is expected to fail.
