# A recovery that was given up wins during the next, and loses all since
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAnAbandonedRecoveryLosesNoLaterWrite`, `TestARecoveryFinishesAnEqualOneThatWasInterrupted`

**How it showed.** The bucket failed the last put of `init --from`, and the operator gave up. The power came back, and the old cluster ran on and was backed up.
After a real loss, the next recovery accepted a plan with the newest base, and said that another had handed the registry over. A rerun exited with 0 and no warning, and all since the first attempt was lost for good.

**Cause.** [Writers that agree on an object](../recovery-plan.md#one-winner) finish any proposal that they find. Nothing else reads proposals, so this one had stopped no sealer.

**Fix.** A recovery finishes another's proposal only if that has no earlier base and no fewer revocations. Otherwise it stores nothing, and names the folder to delete.
It cannot pass over the proposal by itself, since its writer may only be paused, and some servers would let that one's last put through.
To have archives stop their cluster at a proposal would take a listing in every beat, and would end a registry by a command that had failed.
