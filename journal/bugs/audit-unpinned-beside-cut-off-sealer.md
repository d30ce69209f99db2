# While the first sealer is cut off from the others, an operator's `audit --full` pins nothing, and fails past the window
State: open
Kind: broken promise
Found by: an independent tester of the sealers' fixes

**How it showed.** Sealer 1 of three could not reach the other two, but the operator reached all, and writes were sealed as usual. A full audit, which [pins its epoch](../../docs/cli.md#audit), failed with `outside_window`.
With sealer 3 cut off it passed. In the same state `issue` makes a credential for a revoked name, with its warning, and `members` takes 5 s.

**Cause.** [The earlier fix](audit-unpinned-beside-silent-sealers.md) passes over only a sealer that does not finish its handshake. This one does, and `Desk.commit` (`sealer/admin/desk.go`) then
offers the request for 5 s, though it knows no leader. `pinForAudit` and `checkNotRevoked` (`app/cli`) give up after 3 s, so the two that work are never asked.

**Test.** The tester's script, among the known issues. In the control the last sealer is cut off.
