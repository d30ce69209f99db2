# One connection that dripped stopped the backup, with no trouble named
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAReadGoesOnWhereItBrokeOff`, `TestAFailureIsNeverAbsence`

**How it showed.** One reply came at a byte in 5 s. Two minutes later no further epoch was backed up, and `archives` named no trouble.

**Cause.** Every byte renewed the connection's deadline.

**Fix.** A read that brings under 256 KiB in 10 s [goes on over a new connection](../failed-requests.md). If that drips too, the bucket counts as silent.
