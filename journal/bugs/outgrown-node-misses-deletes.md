# A node that has outgrown its memory never learns of deletes, and stays out of service
State: open
Kind: hang
Found by: an independent tester of the operator's tools

**How it showed.** One of three nodes had 128 MiB, and an import into a shard that could not split made it stop following that shard. Then every record was deleted. Seven windows later the empty registry
still had `disk_stuck` 1 on that node, all its shards lacked a replica, and `ready` failed. So new writes were on two disks only. The node came back when another was stopped.

**Cause.** `reviewRoom` (`node/room.go`) keeps `growing` set while the node's own copy weighs more than it did, and that copy cannot shrink, since `Node.declines` then keeps it from taking that shard's batches or repairing it.
[The same on a full disk](full-node-misses-deletes.md) was cured by `dropStale` (`node/reserve.go`), which looks only at `space.full`.

**Test.** The tester's script, among the known issues. In the control the node is as large as the others.
