# Nodes whose pages have outgrown their memory refuse deletes too, so the shard can never shrink
State: open
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** Five nodes of 128 MiB had 32 shards that could not split. One import of ascending 1,001-byte keys grew a page until puts got `memory_full`. Deletes then got `memory_full` too,
for as long as they were tried, though [sizing](../../docs/sizing.md) says that they go on. Two nodes had `disk_stuck` 1, and the six shards that they share, five of them empty, had no quorum.
With `--replace-after 10s` nothing had changed 100 s later.

**Cause.** `Node.full` (`node/room.go`) takes no batches on a node that is a sixteenth past its limit while any one of its shards takes puts. `putsGoOn` is for the whole node, so an empty shard
with two other members that have room is enough. One import passes that sixteenth, since `weigh` (`node/fit.go`) counts a [large page](grown-pages-pass-memory.md) four times, and
`fittingWrites` allows only for new pages. With two members in that state no delete can seal, and so the state does not end by itself. In one trial, deletes sealed again after a restart of all nodes.

**Test.** The tester's script, among the known issues. The control has three nodes, so that all shards refuse puts together.
