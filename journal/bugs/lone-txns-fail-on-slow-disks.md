# With fsyncs of 0.7 to 0.8 s, transactions that share no key are refused as conflicts
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownLoneTransactionsLandOnSlowDisks`

**How it shows.** Five nodes with 24 shards have their fsyncs delayed by `strace`. One client sends two transactions and ten puts a second, and uses no key twice. Every put is sealed.
At 0.7 s, 9 of 80 transactions were refused, and at 0.8 s 8 and 9 of 120, mostly as `conflict` after 18 to 69 s. At 0.5 s all landed. The manual says that they land while fsyncs take under a second.

In the simulation all land if every disk takes just 0.8 s. It takes disks that differ: with fsyncs from 0.5 s on one node to 0.86 s on another, none of 80 lands within 10 s. If each fsync takes 0.5 to 0.95 s at random, 29 do not.

**Cause.** This is by reading, but fits those figures. Each shard chooses its own stride, and keeps probing a shorter one (`Offers.Sealed`). `Replica.retry` gives a part up after two strides, so it has two chances, and all shards must take the same one.
The client's patience of 10 s covers only one or two such tries.

**What would fix it.** See [the same bug among far nodes](far-nodes-refuse-transactions.md). [With slower disks](slow-disks-starve-transactions.md), few land even if all are alike.
