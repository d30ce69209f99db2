# Sealers on old disks took an emptied node's answer for an absent one's, and signed an epoch twice
State: fixed
Kind: lost data
Found by: reading the code, after [the same mistake with new nodes](newcomer-roots-signed-twice.md)
Test: `TestNoLostOrEmptyNodeAnswersForOneThatWasAway`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** Node 4 was recorded as away, and nodes 1 and 2 crashed. Node 4 returned, and acknowledged a write with node 3. Then all stopped, node 3 lost its disk, and the sealers started
from copies made at the crash, with nodes 1 to 3. The epoch got a second root, under which the key was proven absent, although node 4 still had the first.

**Cause.** A node off the roll is not waited for, because one on the roll has kept a later root before it. An emptied node has lost that root, and still counted as having none.

**Fix.** If a node on the roll answers with no root, the leader waits for every node that its log knows (`nodesVouch`).

**What no fix can cover.** An emptied node shows that it has forgotten. A node on an old copy does not. Take two runs. In one, node 4 is dead and everything else stops. In the other, the disks of the sealers and of
nodes 1 to 3 are copied at that moment, node 4 returns and stops again, and the copies are started. Those that start see the same in both, so only waiting for every dead node at every start would tell them apart.
That is the restore of a whole site which the manual forbids. Likewise no log can wait for a node that joined after it, if the only older node that saw it has been emptied.

**Test.** `TestAnEmptyNodeDoesNotAnswerForAnAbsentOne`. On the real programs the sealers now sign nothing, and name node 4.

**Cost.** If most sealers restart, and a node on the roll is empty at that start, nodes that have long been dead must be started or named with `--lost`.
