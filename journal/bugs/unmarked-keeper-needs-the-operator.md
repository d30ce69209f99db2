# A keeper that has never had a mark can make the sealers wait for the operator
State: open
Kind: broken promise
Found by: new seeds of `TestNoStormForksTheLog`
Test: `TestKnownNoOperatorIsAskedAboutAKeeperThatLostNothing`

**How it shows.** All sealers stop and start again, and sealing waits for `the operator's word that no sealer has a newer disk, since the marks of node-2 are gone`. Yet node-2 has lost nothing, and the manual lists a power cut among the faults that need no operator.
It took these shapes in 100 seeds of each storm in which most sealers keep their disks:

| Storm | Seeds | The keepers that never had a mark |
|---|--:|---|
| One sealer and three nodes | 3 | One of the first three |
| Five keepers of seven nodes, of which one lost its disk | 1 | Two that had just been exchanged in |

No epoch gets two roots, and `--lost` ends the wait.

**Cause.** Such a keeper [looks like one that was emptied](../look-alikes.md#an-emptied-keeper-beside-old-sealers), and the sealers take the safe side.

**What would fix it.** A newcomer could be marked before its exchange begins, so that it is never a keeper without a mark. That was not built, and it would not help a node that has been away since the first start.

The storms' operator was taught to answer this wait too, so that new seeds still show whether entries are applied afterwards. That made the test easier, so the test above holds what it used to require.
