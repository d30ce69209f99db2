# A former holder that had become a cache did not prove its own old epochs
State: fixed
Kind: broken promise
Found by: a tester (a model), with seed 300027 of `TestWideSeeds`
Test: `TestARestartedFormerHolderProvesItsEpochsThoughItIsACacheOfTheKey`

**How it showed.** A shard moved and then split, and the nodes that it had left became caches of the upper half. After a restart they refused that half's keys at the epochs which only they had,
so no node proved those although they were in the window (R16). No release had this.

**Cause.** A node leaves a cached key to its cache unless it remembers holding the key at that epoch, and it had no record of those epochs any more. The cache asks the present members, which had come later.

**Fix.** Without a record of the epoch, the node gets the key's cut, as its cache would, and answers itself if it has a replica of that shard.
