# After a restart or a burst, transactions failed for as long as the load lasted
State: open
Kind: broken promise
Found by: the third run of the full size, and a model that showed it on one machine

**How it showed.** In [one run of 30 s](../full-size.md#the-third-faults) at `ccbcd1f9`, just after the registry had recovered from its faults, 4,853 of 300,000 transactions were sealed, on nodes that were a quarter busy. No answer was wrong.
On one machine, 24 nodes with 1,024 shards sealed 90% of 1,500 transactions a second, and under 1% from 70 to 100 s after a restart of 3 s.

**Cause.** A transaction is taken only if all its parts are offered in one epoch. Each node chose from its backlog alone, up to a limit of its own, and the oldest first. Those had mostly been given up at another shard,
and each offer in vain took down all that needed it. So the backlog stayed.

**What is fixed.** The leading sealer hears what waits, and [calls the same transactions at all shards](../turns.md). The full size was not run again.

**What is left.** A node takes every late epoch beside a backlog for too much work. If its machine also stalls every few epochs, its budget stays at the floor of 150 small parts for each core and epoch.
Those 24 nodes ran again on five cores of which the host took about half, where they bore only 600 transactions a second before the fault. From 70 to 100 s after the restart, two runs sealed 13% and 38% of that.
The second was a build that printed counts. An epoch without a stall took about 800 transactions, which is nearly all that were called, but most budgets stayed at their floors.
On quiet cores, one run at 1,500 a second sealed 98% before the restart and 53% after it, on nodes 23% busy. The run above that sealed under 1% had been on a busy machine.

**What failed.** A small budget was made to regain a quarter in each timely epoch, and to bear one late epoch. That sealed 30% in one run, so it was dropped.
A late shard spoils many transactions, so the next thing to try is to offer called parts earlier in the epoch.

**Tests.** `TestT10TransactionsRecoverWhileTheLoadLasts` shows what is fixed. `TestRepeatedStallsLeaveNoLastingBacklog` is expected to fail.

**Cost.** Format 5 has a field in each node's report, with about 35 bytes for each waiting part, and a new message. A registry has the old behaviour until it is finalized.
A transaction that has lacked a part at two seals takes one more epoch once that comes. The leader sorts the waiting transactions after each seal; that time was not measured.
