# A late retry of a failed condition ends unknown
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes

**How it showed.** With no fault, retries up to 20 s after a failed condition said `condition_failed`. From 30 s on each took 18 s, and ended `unknown`.

**Cause.** The client sent a withdrawal, and waited for a backup to bear the failure out. Backups looked only among their recent ids, and never recalled older ones.

**Fix.** [Withdrawals](../withdrawals.md#why-they-were-taken-out) were taken out. No release had them.

**Test.** `TestALateRetryOfAFailedConditionIsRefused`.

**Cost.** A dishonest primary can again [apply a write that it has called refused](refused-write-is-applied-later.md).
