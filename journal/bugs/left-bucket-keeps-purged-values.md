# Purged values stayed for ever in a bucket that an archive had left
State: fixed
Kind: broken promise
Found by: a reviewer (a model), in the manual
Test: `TestAPurgeReachesTheBucketThatSetBucketHasReplaced`, `TestAPurgeReachesABucketThatTheArchiveHasLeft`

**How it showed.** After `set-bucket` and a purge, `verify-export` still proved the purged epoch from the old bucket.

**Cause.** `set-bucket` replaced the only record of that bucket.

**Fix.** It keeps the old place and credential in `left-buckets.json`, and a purge deletes runs there in favour of later ones in the present home. A bucket that an earlier release has left is not known, and one whose credential has ended [shows as a trouble](purge-does-not-say-what-it-kept.md).

Beside a volume that had lost its index and one object, 17d23150 still had the purged value after 120 s, in one run, and two runs of this code deleted it within 4 s. Why that differs was not looked into.

A purge still takes up to a quarter of an hour on a damaged archive, and waits while a disk or a bucket gives errors. Nothing can be deleted from a store that refuses. To delete a volume whose reads fail for now would cost due epochs that may come back. `retain` names such archives.
