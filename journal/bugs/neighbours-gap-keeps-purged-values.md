# A gap in one archive kept a removed neighbour's purged values in the bucket
State: fixed
Kind: broken promise
Found by: the seeded test of backups, seed 5232

**How it showed.** An archive was replaced, and its successor copied all that a purge had left. The old run stayed all the same. No release had this code.

**Cause.** One of its shards reached into the next archive's range, and that one had a gap at the same epochs. The successor had the whole shard, but counted only for its own range.

**Fix.** A run that is to replace a removed archive's counts for the shards that it has at the first and the last of the due epochs.

**Test.** `TestARemovedArchivesShareOfANeighboursKeysNeedsNoCopyByThatNeighbour`.

**Cost.** Two more segments are read for each run that is looked at.
