# Nodes whose pages have outgrown their memory refused deletes too, so the shard could never shrink
State: fixed
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** Five nodes of 128 MiB had 32 shards that could not split. One import of ascending 1,001-byte keys grew a page until puts got `memory_full`. Deletes then got `memory_full` too,
for as long as they were tried, though [sizing](../../docs/sizing.md) says that they go on. Two nodes had `disk_stuck` 1, and the six shards that they share, five of them empty, had no quorum.
With `--replace-after 10s` nothing had changed 100 s later.

**Cause.** `Node.full` (`node/room.go`) takes no batches on a node that is a sixteenth past its limit while any one of its shards takes puts. `putsGoOn` is for the whole node, so an empty shard
with two other members that have room is enough. One import passes that sixteenth, since `weigh` (`node/fit.go`) counts a [large page](grown-pages-pass-memory.md) four times, and
`fittingWrites` allows only for new pages. With two members in that state no delete can seal, and so the state does not end by itself. In one trial, deletes sealed again after a restart of all nodes.

**Fix.** Taking no batches serves only to stop puts that the node cannot refuse. So it now does that only once the shards that still take puts have added a sixteenth of its limit
since it was found outgrown. What a refusing shard overshot does not count. The tester's script behaves, also with keys in all shards.

Letting such a node veto puts in all its shards was rejected, since a dishonest backup could then stop them for ever. Two nodes that both went on being filled
through other shards could still [leave a shard that they share without a quorum](outgrown-nodes-lose-a-shared-quorum.md).

**Test.** `TestOutgrownNodesTakeDeletesBesideShardsThatDoNotGrow`, and `TestAnOutgrownNodeStopsFollowingAShardThatGoesOnGrowing` for the guard that stays.

**Cost.** A node may pass its limit by a sixteenth more than its overshoot.
