# After an overload, reads stay late on nodes that lead few shards
State: fixed
Kind: broken promise
Found by: a developer (a model), in timing the fix of [the starved batches](reads-starve-batches-under-overload.md)
Test: `TestOnAPressedNodeOnlyAShardThatOverrunsItGivesWay`

**How it showed.** For 15 s after a burst, 99% of the reads were late, and 22 to 82% failed.

**Cause.** All of such a node's shards counted as hot, so all its reads had low priority. Those that it refused went to backups, where they cost several times as much.

**Fix.** While senders wait for a node, only a shard that overruns it gives way. [The journal](../overload-with-reads.md#the-reads-recovery) has the runs.

**Cost.** On such a node, a hot shard that gets under 1,000 reads a second served for each core delays the other shards' readers as much as its own.
