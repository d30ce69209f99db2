# A hold could fill a node's disk with files that nothing counted
State: fixed
Kind: broken promise
Found by: a tester (a model), by reading
Test: `TestNodesThatAHoldFillsRefusePutsUntilItEnds`

**How it showed.** In the simulation, an idle node's disk filled during a hold, and the hold did not end.

**Cause.** A node writes a file with its shards' openings for each epoch of the window. The measure of the hold had only the store's records.

**Fix.** The read path notes the room that each file takes, and the node [reports it](../who-ends-the-hold.md).

**Cost.** None.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
