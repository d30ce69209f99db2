# With 400 ms between machines, most transactions are refused though none shares a key
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownLoneTransactionsLandAmongFarNodes`

**How it shows.** Every link between machines has the same delay. A client sends two transactions a second, of two new keys each, beside seven puts a second. All puts are sealed, typically in 4 s.
On real processes, 3% of the transactions were refused at round trips of 200 and 360 ms, 55% at 400 ms and 68% at 440 ms. In the simulation, where each has three shards, none of 80 lands within 10 s at 440 ms.

**Cause.** This is by reading, and was not traced. An offer counts for one epoch, and all of a transaction's shards must make the same one. `Passage.Stride` counts the notice's age and the appends, but not the trips to the backup, the home and the leader.
`Strides` learns those from misses, shard by shard, and forgets them after 2 to 32 beats. So the shards have different strides, and `Replica.retry` gives a part only four epochs or two strides.

**What would fix it.** The shards need one stride, which the leader could name in its notices from how late offers reach it. That should mend [slow disks](lone-txns-fail-on-slow-disks.md) too. It was not tried.
