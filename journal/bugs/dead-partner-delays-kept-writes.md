# Transactions that waited for a dead shard delayed writes under a kept prefix
State: fixed
Kind: broken promise
Found by: a model that tested transactions on the real system

**How it showed.** One shard was down, and a client kept sending transactions with a key there and a kept key in a working shard. A `put` to the kept key took 7 s, against 1 s without kept history.
In the simulation it was refused as `overloaded`.

**Cause.** Such a write is a part, and older parts went first, though they could not commit. They kept it from being offered, so it was never favoured.

**Fix.** Parts that are [known to be whole](../turns.md) go before those that may not be, and a write always is. A transaction is known to be whole once the leader has called it, so writes cannot starve one either.
A publisher's writes also have a share of their own, in a batch and among the called.

**Tests.** `TestT2ADeadPartnerDelaysNoWriteUnderAKeptPrefix` has the same key and another of its page, beside parts that keep coming. `TestT10WritesToAKeptKeyStarveNoTransaction` guards the other side.

**Cost.** A new transaction that meets a new write on a kept key waits an epoch. The order needs the calls, so it starts with format 5. Speed was not measured.
