# Two outgrown nodes leave the shards that they share without a quorum, so those refuse deletes
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Five nodes had 16 shards that could not split, and two of the nodes had 128 MiB. One import filled each of those through a shard that the other lacks. Every node was up, and the three
shards that the two share, which held one record, had no quorum. Its delete got `memory_full`, though [sizing](../../docs/sizing.md#memory) says that deletes go on. In one trial all the imported
records were then deleted, and 100 s later [nothing had changed](outgrown-node-misses-deletes.md).

**Cause.** It is the case that [the earlier fix](outgrown-nodes-refuse-deletes.md) left. `reviewRoom` (`node/room.go`) sets `growing` for the whole node, and `Node.full` then takes no batches for any shard,
also for those that refuse puts and so cannot grow. If the two are over a fifth of the nodes, their replicas are made anew only after twelve times `--replace-after`.

**Test.** The tester's script, among the known issues. In the control only one node is small.
