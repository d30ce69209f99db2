# With slow disks on all nodes, transactions nearly stopped
State: open
Kind: broken promise
Found by: a sweep of fsync delays for [another bug](halving-starves-transactions.md)
Test: `TestKnownTransactionsLandWhileFsyncsTakeOverASecond`, `TestT10SlowDisksStarveNoTransactions`, `TestDisksThatTakeMostOfAnEpochStarveNoTransactions`

**How it showed.** With every node's fsync 400 ms slower, a backlog got 27 to 45 transactions a second sealed, with or without halved epochs. Plain writes missed their first seal too.

**Cause.** The main round began too late for such a disk, whatever its work. A node cut its limit to the floor in vain. Each shard then offered early for a few epochs, and tried the main round again.
They did that at different times, and a transaction needs all its shards in one epoch.

**What is mended.** A round leaves time for two of the node's quickest appends of the last five epochs. If no round is long enough for that, all the node's shards offer as soon as they have the notice.
The same runs now seal 700 to 780 a second, and 200 to 650 on fewer cores. [Slow disks and rounds](../slow-rounds.md) has the sweep.

**Cost.** None while the quickest append takes under 2% of an epoch. Above that, plain writes are closed earlier by twice the excess. That cost them 0.1 s at delays of 100 and 200 ms, and saved them 1.4 s at 300.

**What was left.** From about a third of a beat on, a notice and two appends outlasted the beat, and no transaction landed. [A fixed schedule](../seal-schedule.md#transactions) replaced those rounds, with the same limit.

**Fix.** A slow shard now offers for [every second or fourth epoch](../strides.md). Transactions keep up while fsyncs take under a second. With slower ones only some land, and from 2 s none, but the nodes then refuse half or more of the plain writes too.

**Why it stays open.** The fix's own test had fsyncs of 1.2 and 1.5 s, and lost them when new seeds failed. At 1.2 s two seeds in five seal a third of the load or less, and at 2 s plain writes still land where no transaction does.
The first test above keeps that case.
