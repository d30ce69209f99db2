# Steady kept writes starved a slow shard's transactions
State: fixed
Kind: broken promise
Found by: a tester (a model), by reading the change that closes parts apart from writes
Test: `TestT10SteadyKeptWritesOnASlowShardStarveNoTransaction`

**How it showed.** Three nodes had fsyncs of 420 ms, and one shard got 20 writes a second under a kept prefix. It refused 68 to 70% of two transactions a second on other keys, and so did 17d23150.
It refused none without kept history, or with fsyncs of 350, 500 or 600 ms. In the simulation 1 of 35 landed.

**Cause.** On such a shard a kept write's date is two epochs away, while parts are offered for the next, and cannot follow that batch. Kept writes were meant to give way, but did so only for the rest of the epoch in which parts were turned away.
In the next, the writes went ahead of the parts again, with a later date. Parts that were never offered were never late, so the shard took no longer stride either.

**Fix.** When a date bars the parts, kept writes wait until those have had two rounds, or none is left. A shard whose writes were all put off now goes on to its parts at once.
The same run then sealed every transaction, twice.

**Cost.** In that run the median kept write took 4.6 s, against 3.8. In the simulation 3 of 500 had to be sent again. Kept writes rest only on shards whose dates have barred parts.
