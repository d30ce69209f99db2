# Where transactions fill all the links, few of them land
State: open
Kind: broken promise
Found by: a developer (a model), in [the simulation](../succession.md#honest-primaries)
Test: `TestKnownTransactionsGoOnWhileTheyFillTheLinks`

**How it shows.** All links among the nodes carry 512 KiB a second. Each second brings 45 transactions, with 8 KB for one shard and one small key for another. In 50 s, 268 of 2,250 were sealed. Nothing is lost or wrong.
It has not been tried on real processes.

**Cause.** The leader's counts show that the wrong node is slowed. For the first 30 epochs, the primary of the large parts was in time in all but four, so its room stayed at about 50 transactions.
The primary of the small parts was late in most of its rounds, and all their transactions were dropped. Its room fell to the floor of 300, but it had only 190 to offer, so that changed nothing. It then took a stride, and sat out every other epoch.
The backlog grew to 770 transactions, and their parts began to expire. We take it that the small parts' messages wait behind the large batches on the links that they share, but did not trace them.

**What would fix it.** A node that is late at its floor should cut the calls of the transactions that it has a part in, and so slow its partners. That needs a limit which the leader keeps for each node and raises slowly.
It was not built. A node that merely stalls would cut them too, and that has to be weighed on dense nodes.
