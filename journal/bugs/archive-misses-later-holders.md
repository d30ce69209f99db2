# A lagging archive was not told the present holders of an absorbed shard
State: fixed
Kind: lost data
Found by: a model that read the archives' code

**How it showed.** Only in the simulation. A gap would have taken the loss of all three earlier holders while the archive was behind.

**Cause.** The sealers' answer to an archive named the holders as of the epoch. Their answer to a node added the later ones.

**Fix.** Both use `nameLaterHolders`.

**Test.** `TestAnArchiveIsToldThePresentHoldersOfAnAbsorbedShard`.

**Cost.** None.
