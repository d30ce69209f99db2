# After a recovery, no Python answer equalled the check of its own receipt
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `python/tests/test_claims.py`

**How it showed.** `check_receipt(answer.receipt) == answer` was false for as long as a process lived that had seen a lost epoch.

**Cause.** Only a fetch has `lost_after`, and it took part in the comparison.

**Fix.** It is left out, since it describes the reader and not the claim.
