# `status` through another registry's front blames the sealers, and exits with 1
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's fixes

**How it showed.** It began with `no node gives a root, and no sealer reports the cluster's health`, though the front had refused with `wrong_registry`. [A refusal exits with 4](../../docs/cli.md#common-to-all).

**Cause.** Since `status` names the nodes that a full start waits for, it took every refusal for a sign of such a wait.

**Fix.** Only `unavailable` and `recovering` are taken that way (`app/cli/status.go`).

**Test.** `TestStatusIsRefusedByTheFrontOfAnotherRegistry`.

**Cost.** None.
