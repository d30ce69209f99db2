# A server without conditional puts passes every check, and fails the recovery
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestOneOfTwoRecoveriesSucceedsWithoutConditionalPuts`

**How it showed.** The server answered `If-None-Match` with 501. `join`, `archives` and `verify-export` passed, and after the loss `init --from` failed at its last step.

**Cause.** The hand-over was the only conditional put, and nothing else made one.

**Fix.** The recovery [needs none](../recovery-plan.md#one-winner), and stores the chosen object with a plain put on such a server.
