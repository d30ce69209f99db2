# A pin that was made after idle shards had moved kept the hold, and puts were refused
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAShardIsReleasedDuringAHoldOnlyIfNoEpochIsLost`

**How it showed.** The only archive was down, the nodes had outgrown their memory, and shards moved to a new node. After a pin, puts got `memory_full` for the 90 s watched. No release has this bug.

**Cause.** [The node compared batches](moved-pinned-shard-ends-the-hold.md), and an idle shard has the same one at a later pin. The sealers compare epochs.

**First fix.** The node noted the epoch in which it saw the shard leave. A restart forgot that epoch, so the bug remained, and puts could be refused until the hold expired.

**Fix.** The node no longer judges pins. It reports the shard's size, and [the leader releases it](../who-ends-the-hold.md#a-shard-that-has-left-a-node).

**Cost.** None.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
