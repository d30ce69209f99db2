# A restarted node ended the hold for shards that a pin kept on it
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestAShardIsReleasedDuringAHoldOnlyIfNoEpochIsLost`

**How it showed.** The only archive was down, and a node that lacked memory was stopped while its shards moved. Seconds after its return the hold ended, though a pin kept all those shards on it, and the archive had a gap.

**Cause.** The node took a pinned cut that was [newer than its stored batch](moved-pinned-shard-ends-the-hold.md) for a pin from after the shard had left. But its store may simply be behind.

**Fix.** It no longer compares batches. It goes by epochs alone, as the sealers do.

**Cost.** A node that has restarted does not know when a shard left, so it keeps the hold for any pin from before that start.

Since format 6 a node makes no such comparison, and [the leader decides](../who-ends-the-hold.md).

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
