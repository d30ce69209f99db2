# If only some keys were archived, a removed archive's objects were never deleted
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAPurgeReachesARemovedArchiveOfSomeKeys`

**How it showed.** An archive of one prefix was replaced by another. After a purge, the bucket still had the value among the old one's objects.

**Cause.** The sweep wanted every key of the registry to be in a bucket.

**Fix.** Own runs and removed archives' runs now pass one test, which asks for the keys that archives back up there.
