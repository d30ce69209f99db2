# The hold ended for a shard that could not be released
State: fixed
Kind: lost data
Found by: a model that reviewed an earlier fix
Test: `TestAShardIsReleasedDuringAHoldOnlyIfNoEpochIsLost`

**How it showed.** In the simulation, a shard had left a node that was short of disk, and two of its members were down. The hold ended, the archive lost its epochs, and the node had to keep the shard all the same.

**Cause.** The node guessed that the sealers would release it. It does not know the members' health.

**Fix.** [The leader decides](../who-ends-the-hold.md), by the rule with which it releases. Where it can, it releases the node and keeps the hold.

**Cost.** After such a release, the held epochs of that shard have two copies, or one until the members have made another.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
