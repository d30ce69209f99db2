# After a restart or a burst, transactions failed for as long as the load lasted
State: fixed
Kind: broken promise
Found by: the third run of the full size, and a model that showed it on one machine

**How it showed.** In [one run of 30 s](../full-size.md#the-third-faults) at `ccbcd1f9`, just after the registry had recovered from its faults, 4,853 of 300,000 transactions were sealed, on nodes that were a quarter busy. No answer was wrong.
On one machine, 24 nodes with 1,024 shards sealed 90% of 1,500 transactions a second, and under 1% from 70 to 100 s after a restart of 3 s.

**Cause.** A transaction is taken only if all its parts are offered in one epoch. Each node chose from its backlog alone, up to a limit of its own, and the oldest first. Those had mostly been given up at another shard,
and each offer in vain took down all that needed it. So the backlog stayed.

Once the shards agreed, one run still sealed only 53% after the restart, on nodes 23% busy. [Five more loops](../turns.md#what-else-kept-a-backlog-alive) did that: the round shrank as its work grew,
limits fell for stalls and rose slowly, nodes cut what the leader had called, new parts were offered in vain, and credit filled with parts that had no partners.

**Fix.** The leading sealer hears what waits, times each node's round, and [calls the same transactions at all shards](../turns.md). A backlog brings the round forward where that delays no other publisher.
Beside other publishers' plain writes it gets [a second round in each epoch](../halved-epochs.md) instead.
The Go client sends parts to all nodes in one order.

**How far that is checked.** On the 24 nodes, at 1,200 a second on starved cores, the old program sealed 8% before any fault. Two builds with most of the fix sealed 145% and 123% of the rate from 70 to 100 s after the restart, as they caught up.
With all of it, at 1,500 a second on six cores, one run sealed 100% from 70 to 100 s after the restart. **It was not run at the full size.**

Beside other publishers' plain writes, 84 to 100% of transactions were still late a minute after a restart, a burst or a pause. With the second round, [0.4 to 1.3% were](../halved-epochs.md#figures).

**Tests.** `TestT10ABacklogEndsBesideAnothersPlainWrites`, `TestT10TransactionsRecoverWhileTheLoadLasts`, `TestT10TransactionsKeepUpBesideRepeatedStalls`, `TestT10APartThatWasLeftOverIsInTheNextBatch`, `TestRepeatedStallsLeaveNoLastingBacklog`,
`TestEveryNodeGetsThePartsOfTheSameTransactionsFirst` and `TestPartsThatWaitForCreditEndWithTheirTransactions`. [The recovery benchmark](../recovery-benchmark.md) uses real processes.

**Cost.** Format 5 has a field in each node's report, with about 35 bytes for each waiting part, and a new message. A registry has the old behaviour until it is finalized.
A transaction that has lacked a part at two seals takes one more epoch once that comes. The leader sorts the waiting transactions after each seal; that time was not measured.
While many nodes are full, every transaction takes at least two rounds. Halved epochs have [costs of their own](../halved-epochs.md#costs). While a backlog is worked off, a lone publisher's own plain writes can take about 4 s, and so can the first plain write that a node gets in an hour.
