# A new archive cannot join the pasts that archives for ranges have left in its bucket
State: open
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestANewArchiveJoinsRangesWhoseRunsBeganFarApart`

**How it shows.** Two archives keep a range each, and the second was added about fifty busy epochs after the first. Both machines are lost, and one archive for all keys is added with their bucket. It does not copy the epochs that the bucket has for both ranges. It reports damaged volumes and gaps, and `remove` refuses the old archives. No answer is wrong, and `verify-export --epoch` still proves those epochs.

**Cause.** A volume begins with every shard of its archive, but a run has whole shards only at its first epoch. So the earlier run must be bridged up to the later one's first epoch. A bridge reads all of its objects for each request, and is limited to 32 MiB, of which each segment in a bucket counts as 1 MiB at least. Archives begin their volumes each at its own moment, so most runs are further apart than that.

**Why it is open.** The earlier run would have to be replayed into an index of its own keys alone. A volume cannot have other keys than its archive, and the table of the remaining shards may be stored nowhere for those epochs. No attempt was made.

**A doubt.** A change of the retention meanwhile deletes a borrowed volume that begins with expired epochs. If its archive has been removed, its run may then go with epochs that are due. That was read, and not run.
