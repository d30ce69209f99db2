# With the sealers down, nothing could be read if no node happened to have cached the shard map
State: fixed
Kind: broken promise
Found by: an independent tester with a record of clients' requests

**How it showed.** After a rolling restart and the death of all sealers, `get` exited with 4, and nodes that lacked the shard did not redirect.

**Cause.** A node fetched the map only when a reader needed it, because 30,000 nodes that fetch it at once would swamp the sealers.

**Fix.** Every node also fetches it unasked, and then its changes (`Service.KeepMap`). The first fetch waits 100 ms for each unit of the node's number, and later ones 100 ms for
each node on the map. So all nodes together ask for about ten a second, and a small registry has its maps within a second or two.

**Test.** `TestANodeThatKeptTheMapRoutesWithoutSealers` and `TestANodeThatNobodyAskedForTheMapRoutesWithoutSealers`. In the original case `get` now succeeds and every node
answers or redirects. Its control passes.

**Cost.** Each node keeps the map in memory, as any did that had redirected once. At 30,000 nodes the last has its first map after 50 minutes; that size was not run.
