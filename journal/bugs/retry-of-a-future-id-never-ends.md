# A retry under an id from the far future never ended
State: fixed
Kind: hang
Found by: a tester (a model)
Test: `TestARetryUnderAnIDFromTheFarFutureEnds`, and "a retry under an id from the far future ends" in `js/test/proofs.test.js`.

**How it showed.** `put --retry-of` with an id of epoch 983,040, in a registry at epoch 20, was still waiting after 100 s. The ids from before a restore are like that.

**Cause.** A client waited until the id's deadline had closed or the id had expired, and both were weeks away.

**Fix.** If the id is further ahead of a fresh statement than any deadline can be, both clients wait only as they do for an expired id, and report `unknown`.
