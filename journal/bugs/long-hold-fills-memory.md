# While an archive was down, nodes grew past their memory budget
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestNodesThatAHoldFillsRefusePutsUntilItEnds`, `TestEditsTakeNoMoreMemoryThanIsCounted`

**How it showed.** Nodes of 128 MiB had 1,024 written shards each. After 46 minutes of a hold one had 177 MiB, and 298 MiB after a restart.

**Cause.** The store keeps a reference to each step of the window in memory, and nothing counted those against the hold. A start made a larger record of each, and never let go of them. The list also kept its room after the window had shrunk.

**Fix.** Nodes report that memory, and [the hold ends](../who-ends-the-hold.md#memory) once it is half of the store's cache. A start needs no more than a running store, and a list that has shrunk gives its room back.

**Cost.** Such a node holds the window for under nine minutes, and an only archive that is down for longer has a gap.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
A slow first copy or a silent shard [can still leave a gap](half-the-hold-leaves-a-gap.md).
