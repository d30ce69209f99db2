# An archive's copying stopped for good if a purge took the epochs that it was at
State: fixed
Kind: hang
Found by: the seeded test of backups, seed 4374

**How it showed.** An archive was rebuilding its past from its objects when a value was purged. It never copied what the purge had left of a later volume, so the value stayed in the bucket. It reported no trouble.

**Cause.** A copy goes on when its start expires, so as not to lose its work. But its source had expired too, and was deleted. With nobody left to ask, the failure was no sign of damage, so the same epoch was tried for ever.
The seed's requests fit this, and the test shows it.

**Fix.** A copy that fails 20 times at an expired epoch is given up, and the next begins at the first that is due.

**Test.** `TestACopyWhoseSourceHasExpiredIsGivenUp`.

**Cost.** None.
