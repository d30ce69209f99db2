# A node that has outgrown its memory never learns of deletes, and stays out of service
State: fixed
Kind: hang
Found by: an independent tester of the operator's tools

**How it showed.** One of three nodes had 128 MiB, and an import into a shard that could not split made it stop following that shard. Then every record was deleted. Seven windows later the empty registry
still had `disk_stuck` 1 on that node, all its shards lacked a replica, and `ready` failed. So new writes were on two disks only. The node came back when another was stopped.

**Cause.** `reviewRoom` (`node/room.go`) keeps `growing` set while the node's own copy weighs more than it did, and that copy cannot shrink, since `Node.declines` then keeps it from taking that shard's batches or repairing it.
[The same on a full disk](full-node-misses-deletes.md) was cured by `dropStale` (`node/reserve.go`), which looks only at `space.full`.

**Fix.** Members tell a peer that lacks memory what their shards weigh. For a shard in which it is behind, the node counts the larger word of the other two, so it repairs the shard once that has shrunk.
To delete the stale copy, as a full disk does, would not say whether the new one fits.

**Test.** `TestAnOutgrownNodeFollowsAShardAgainOnceItHasShrunk`. The tester's script and its control pass.

**Cost.** Pulses to an outgrown node list its shards. One dishonest member can keep such a node from catching up, until its replicas are made anew.
