# A node that had been replaced deleted the last copy of a shard after four minutes of failed reads
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** In the simulator. A node was released while it was off, and the shard's three members then lost their disks. The node started while its steps, or all of its store,
could not be read. When the reads came back after five minutes, the shard was gone.

**Cause.** The unread files went once every shard that the node was listed for was whole. It was listed for none, and could not [report as found](found-disk-is-erased.md) one that it had not read.

**Fix.** Unread bytes may be of any shard, so they also stay until the sealers say that every shard of the registry has two healthy members, and that no pin is without a copy.

**Test.** `TestAReleasedNodeKeepsWhatItCannotReadWhileAShardLacksCopies`.

**Cost.** While any shard or pin is in that state, such a node keeps those files, and asks a sealer for the status once a second. Its own shards are folded all the same.
