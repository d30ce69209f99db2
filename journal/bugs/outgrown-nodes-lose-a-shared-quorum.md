# Two nodes that went on outgrowing their memory left the shards that they share without a quorum
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In the simulation, with two small nodes among five. Each had a shard with two large nodes, which went on taking puts. The two shards that the small ones shared then refused deletes, though no node had failed.
Real processes did the same, with two nodes of 128 MiB beside three of 1 GiB: 3 of 16 shards refused deletes, also after a restart.

**Cause.** A node that others' puts [keep filling](outgrown-nodes-refuse-deletes.md) took no batches of any shard, as if its disk were full.

**Fix.** It now leaves only the shards that still take puts (`Node.declines`), which have a quorum without it. It tells its peers that it lacks those, and follows the others, which cannot grow.
To the sealers it is stuck as before, so its replicas move after `--replace-after`.

**Test.** `TestOutgrownNodesKeepTheQuorumOfAShardThatTheyShare`. The real nodes now take deletes in all 16 shards, and the small ones peak at 136 MiB.

**Cost.** It checks the signatures of the batches that it then drops. If a shard that it left loses one of its other members, the node catches up so that deletes go on, if the shard
[still fits](outgrown-node-repairs-past-memory.md). `status` still counts all its replicas as unhealthy, so it shows a shared shard as without a quorum while that takes deletes.
