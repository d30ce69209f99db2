# A pinned shard that had left a short node ended the hold, and freed nothing
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestAShardIsReleasedDuringAHoldOnlyIfNoEpochIsLost`

**How it showed.** With a pin, the only archive down and the nodes short of disk, a node joined and took over some shards. The hold ended within 14 s, no room came back, and the archive had a gap. No release has this bug.

**Cause.** [The measure of the hold](../size-of-the-hold.md) counts a shard that has left, unless a pin keeps it. It compared the pin with the batch that the store had at the node's start, so it missed every later pin. The test had restarted the node.

**Fix.** It counts the shard only if the oldest pin is later than the epoch in which it saw the shard leave. Comparing with the store's last batch was built first, and [was wrong too](lagging-holder-ends-the-hold.md).

**Cost.** None.

Since format 6 a node makes no such comparison, and [the leader decides](../who-ends-the-hold.md).

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
