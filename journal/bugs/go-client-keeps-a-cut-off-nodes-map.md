# In a network split, a Go client went back to a cut-off node's map, and failed writes to healthy shards
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it shows.** Two nodes of five are cut off from the others and the sealers, and clients still reach them. One client writes to every shard. Of its 560 writes to shards that
have a quorum and a primary, 12 to 84 end with `no_quorum`, from 6 s after the cut. None does if it cannot reach those nodes. In a recorded split with three such nodes,
two clients sealed nothing for 11 s, until the split ended, while new clients and plain HTTP did.

**Cause.** A write to a shard that really has no quorum calls `doubtRoutes` in `client/routes.go`, which takes a whole map from any seed, even an older one. A cut-off node has the map from
before the failover. `install` then takes the source of the newer map for a liar, and `mapSources` puts that last for a minute. So `askBackups` asks the cut-off nodes first, which know of no change.

**Fix.** Versions cannot tell a false map from an old one, but epochs can. A map in doubt is replaced only by that of a node which has reached the newest epoch that the client knows
to be signed (`fetchMap`). Reads doubt the map by the same code.

The Node.js publisher went through all its seeds' maps while any write failed. With three nodes of five cut off, 2 and 6 of 320 writes to healthy shards took over 5 s, though none failed.
It now keeps its last map if a seed has an older one and is behind.

**Test.** `TestAMapInDoubtIsNotReplacedByThatOfANodeThatIsCutOff`, and "a map in doubt" in `js/test/routing.test.js`. In the tester's script 72 of 560 writes failed before, and none after.
With one node cut off, none failed even before. No write of the Node.js publisher took over 5 s in two runs.

**Cost.** A request for a root beside each for a map in doubt. If a client has a false map and all its honest seeds are cut off too, its writes fail until one catches up.
