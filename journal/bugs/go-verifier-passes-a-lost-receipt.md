# A Go client that had seen a hand-over passed a lost receipt unmarked
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** After a recovery, `Key().IsLost` was true for a receipt's epoch, and `Verifier().CheckReceipt` did not mark it.

**Cause.** `Verifier` returned the one that was made from the config. The C library had a workaround of its own.

**Fix.** `Verifier` has the client's present key, and the workaround is gone.
