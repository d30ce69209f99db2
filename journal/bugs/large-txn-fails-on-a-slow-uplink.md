# On a slow uplink, a transaction within the limits is refused
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownATransactionCrossesASlowLink`

**How it shows.** A Go client with 1 Mbit/s commits 100 new keys of 20 kB, in 8 shards. Nobody else writes. In 4 runs of 4 the call was refused after 86 to 106 s, as `conflict` or `timed_out`.
As plain writes the same are sealed in 20 s. At 2 Mbit/s the transaction took 50 s and four attempts, and at 4 Mbit/s it took 8 s. The manual asks only that each value crosses the link in 7 s.

**Cause.** A part cannot be cut into smaller messages, as plain writes are, and a stream that is silent for 7 s is ended. The test shows that much.
By reading, parts that share the link also arrive seconds apart, after the first deadline of 8 s. A shard holds a part for only four epochs, and each `conflict` has its values sent again.

**What would fix it.** Values would have to be sent ahead in pieces, and kept until the signed parts follow together. That changes the stream's protocol, and was not tried.
