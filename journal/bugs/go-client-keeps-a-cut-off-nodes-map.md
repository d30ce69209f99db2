# In a network split, a Go client goes back to a cut-off node's map, and fails writes to healthy shards
State: open
Kind: broken promise
Found by: an independent tester of the core

**How it shows.** Two nodes of five are cut off from the others and the sealers, and clients still reach them. One client writes to every shard. Of its 560 writes to shards that
have a quorum and a primary, 12 to 84 end with `no_quorum`, from 6 s after the cut. None does if it cannot reach those nodes. In a recorded split with three such nodes,
two clients sealed nothing for 11 s, until the split ended, while new clients and plain HTTP did.

**Cause.** A write to a shard that really has no quorum calls `doubtRoutes` in `client/routes.go`, which takes a whole map from any seed, even an older one. A cut-off node has the map from
before the failover. `install` then takes the source of the newer map for a liar, and `mapSources` puts that last for a minute. So `askBackups` asks the cut-off nodes first, which know of no change.

**Test.** The script `core/go-client-keeps-a-cut-off-nodes-map`.
