# While the first sealer is cut off from the others, an operator's `audit --full` pins nothing, and fails past the window
State: fixed
Kind: broken promise
Found by: an independent tester of the sealers' fixes

**How it showed.** Sealer 1 of three could not reach the other two, but the operator reached all, and writes were sealed as usual. A full audit, which [pins its epoch](../../docs/cli.md#audit), failed with `outside_window`.
With sealer 3 cut off it passed. In the same state `issue` makes a credential for a revoked name, with its warning, and `members` takes 5 s.

**Cause.** [The earlier fix](audit-unpinned-beside-silent-sealers.md) passes over only a sealer that does not finish its handshake. This one does, and `Desk.commit` (`sealer/admin/desk.go`) then
offers the request for 5 s, though it knows no leader. `pinForAudit` and `checkNotRevoked` (`app/cli`) give up after 3 s, so the two that work are never asked.

**Fix.** A sealer that knows no leader sends an operator on at once. And since a sealer can be slow in other ways, an audit that has no pin after 3 s goes on asking while it runs.

**Test.** `TestASealerWithoutALeaderSendsAnOperatorOn` and `TestAnAuditGoesOnAskingForItsPin`. The tester's script and its control pass.

**Cost.** During an election an operator's command goes round the sealers, where it waited at one. An audit that ends just as its late pin commits leaves that lease to run out.
