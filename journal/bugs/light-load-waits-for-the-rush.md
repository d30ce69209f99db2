# After a power cut, a lightly loaded node leads nothing for as long as a loaded one
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownAfterAPowerCutALightlyLoadedNodeLeadsAtOnce`

**How it shows.** Four one-core nodes with 4.4 million records take 150 writes a second each, and all processes are killed for 15 s. They return on disks whose reads take 0.1 s.
From opening its store to leading a shard, a node took 4.4 to 13.3 s in one run, and 4.7 to 35.2 s in another. With 5 writes a second it took 4.0 to 4.8 s, and before [the rush](../rushed-start.md) it took 1.0 to 1.7 s with 150.
Only a node with over 250 is meant to wait.

In a build that makes each check twenty times, as if the nodes were full, a cut of 2 s beside 125 writes a second for each node failed about 5,500 writes in one run, and 180 in another. The same build without the rush failed none in its one run.

**Cause.** `mayBeLoaded` divides all that a node has been offered by the time since its start. That includes what publishers gathered during the cut, and each repeat of a refused write.
One node had been offered 2,000 writes after 5 s, at 125 new ones a second. Once the wait is over, that backlog also makes the node busy, so that it checks each further shard before it leads it.

**Why it is open.** We could count only writes whose ids name an epoch after the start. But publishers under a heavy load may have no room for new writes by then, and the rush would be lost where it is needed. That takes dense nodes to judge, and was not tried.
