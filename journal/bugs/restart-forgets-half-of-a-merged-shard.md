# A restarted archive forgot a late shard that had merged with another
State: fixed
Kind: lost data
Found by: a tester (a model), with new seeds of `TestLateShardsAreAddedAcrossSplitsMergesAndRestarts`
Test: `TestARestartStillAwaitsAShardThatHasMergedWithOneThatCameSooner`

**How it showed.** Two neighbouring shards were silent for an archive, and merged meanwhile. One answered again, and the archive restarted before the other did.
It then never asked for the second one's epochs, and let the window go, so they became a gap although the nodes had them. No release had this.

**Cause.** The first shard was added up to the merge, and the merged shard then from there on. A restart finds what is awaited by going back from the newest epoch, and so stopped at the merged shard.

**Fix.** What is awaited grows to the merged shard's range when it reaches the merge, and so waits for the other part.

Most of that test's failures on new seeds had another cause. Its stand-in for the ledger gave the absorbed shard's number to a split while the archive still held the window for that shard, which the ledger never does.
