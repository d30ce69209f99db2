# While one shard is silent, a Go client's ranges of other shards wait for tens of seconds
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** The three nodes of one shard were paused, and one client had eight readers of that shard and one for each shard with a quorum. Ranges of the sound shards took up to 30 s in place of 0.1 s, and those of the silent one failed after up to 40 s, though `ReadTimeout` is 10 s. With two readers of the silent shard it showed in one run of three.

**Cause.** `ask.runBulk` (`client/downlink.go`) takes a read that timed out for choked if any node of its last round has lately sent a large reply, also to another read, and though that node refused this one. The link, which the whole client shares, is then narrowed to as little as one request, and the silent shard's retries hold it for 10 s each. The wait in `link.enter` counts against no timeout. `GetMany` and watches use the same link.

**Fix.** A read counts as choked only on evidence of a slow link (`asking.choked`). A node must have kept this read waiting for a quarter of its time, or been
unreachable, and one of that node's replies must lately have been arriving for half a second. Leaving out only the nodes that refused would not do behind a front,
which answers other reads while this one waits. Asking for the read's own bytes would fail the requests that a full link starves. The TypeScript client shares no such link.

**Test.** `TestOnlyASlowLinkIsNarrowed`. In the tester's script the longest range of a sound shard now takes 0.4 s, and one of the silent shard 10 s.

**Cost.** None known. By the code, on a link that really is slow, a read of a silent shard still holds one of its few turns for `ReadTimeout`, and behind a front it may still count as choked.
