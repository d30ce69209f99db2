# Purged values stay in an archive while a shard is silent, or while its disk or bucket gives errors
State: open
Kind: security
Found by: a reader of the manual (a model), as the remainder of [an earlier fix](damaged-volume-keeps-purged-values.md)
Test: `TestKnownAPurgeDoesNotWaitForAFaultToEnd`

**How it shows.** A value is deleted, a later epoch is backed up whole, and the epochs before that are purged. With one silent shard, or with a bucket that refuses puts, the archive still stored the value 120 epochs later. It deleted the value once the fault had ended.
The archive serves no purged epoch meanwhile. Only someone who can read its disk or its bucket gets the value.

**Cause.** A purge copies the epochs that stay into a new volume, and deletes the old one once that is backed up.

- `follower.rollOver` begins no volume while a shard is in arrears, since a late shard can only be added to the volume that is being written. A silent shard is given up after half the hold. By the code, one that keeps falling behind starts that anew.
- A bucket that takes no puts never gets the copy, so the old volume stays as the last whole backup.
- A damaged volume is kept for as long as its reads fail, since they may yet succeed. No test shows this part.

**Why it is open.** Nothing can delete from a disk or a bucket that refuses to. The rest could be fixed, and was not built:

| Option | Against |
|---|---|
| Begin the new volume at the last whole epoch, and carry the arrears over | They would have to survive a crash at any point of the change. `recallArrears` looks only in the last volume |
| Give the silent shard up at a purge | It loses that shard's epochs, which the purge was to keep |
| Delete first, and copy afterwards | It leaves the registry without a backup, just while something is at fault |
