# `ready` does not name a bucket that hangs at a recovered sealer's first start
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestARecoveredSealerSaysThatItsBucketHangs`

**How it showed.** With the bucket's server paused, `ready` only pointed to `first-start`, which is for a registry that has never had a root.

**Cause.** A sealer spoke of its claim only once that had failed, which takes four tries of 10 s.

**Fix.** It says from the start that the backup has yet to answer.
