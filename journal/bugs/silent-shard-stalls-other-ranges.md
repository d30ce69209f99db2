# While one shard is silent, a Go client's ranges of other shards wait for tens of seconds
State: open
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** The three nodes of one shard were paused, and one client had eight readers of that shard and one for each shard with a quorum. Ranges of the sound shards took up to 30 s in place of 0.1 s, and those of the silent one failed after up to 40 s, though `ReadTimeout` is 10 s. With two readers of the silent shard it showed in one run of three.

**Cause.** `ask.runBulk` (`client/downlink.go`) takes a read that timed out for choked if any node of its last round has lately sent a large reply, also to another read, and though that node refused this one. The link, which the whole client shares, is then narrowed to as little as one request, and the silent shard's retries hold it for 10 s each. The wait in `link.enter` counts against no timeout. `GetMany` and watches use the same link.

**Test.** The tester's script, among the known issues. The control reads the silent shard with a second client.
