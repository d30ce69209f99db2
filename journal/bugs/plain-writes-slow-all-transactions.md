# With few pages, plain writes to the keys of some transactions slow all transactions
State: open
Kind: broken promise
Found by: a run of `record` on a new cluster

**How it showed.** Each shard had one page, and a third of the transactions shared keys with plain writes. With epochs of 2 s, the median transaction took 5 to 11 s.

In the simulation, 30 transactions come in each epoch, and 20 of them have only new keys. With plain writes to the keys of the other ten, the median of those 20 took three epochs, and the slowest four.
Without the plain writes, none took more than two.

**Cause.** An offer needs the earlier ones on its pages, so a transaction that loses a key to a plain write drops all that follow it there. It fades as a registry gains pages.
[The entry on their order](../transaction-clients.md#the-order-of-dropped-transactions) has the model, and why plain writes are not held back.

**Test.** `TestPlainWritesDelayOnlyTheTransactionsThatShareTheirKeys`, in the simulation.
