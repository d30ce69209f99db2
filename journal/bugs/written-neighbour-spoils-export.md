# An export may not bring back an unwritten range that has shared a shard with written keys
State: open
Kind: lost data
Found by: the model that made merged shards come back

**How it shows.** After an export, a shard is written, absorbs an unwritten one, and splits again. The upper half has only exported records, but its parts do not bring it back after a loss of all three replicas.
A split alone can do the same, if writes below it had moved a page's start above it. So can a mix of splits and over 16 merges without any write.
The records are still in the export, and `restore --fill-from` puts them in a new registry.

**Cause.** Where that half's pages start depends on records that no part has, or on merges that the sealers no longer list. [Retracing](../pages-of-an-export.md) cannot find them.

**A fix** would have members attest a digest of each shard's records that does not depend on pages, and the sealers accept a new arrangement with the same digest. It has not been tried.

**Test.** `TestPartsBringBackAnUnwrittenHalfOfAWrittenShard`.
