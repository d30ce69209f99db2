# While the first two sealers of five are silent, an operator's `audit --full` pins nothing, and fails past the window
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Sealers 1 and 2 of five were paused, and writes were sealed as usual. A full audit with an operator's credential, which [pins its epoch](../../docs/cli.md#audit), failed with `outside_window`
once it had outlasted the window. With sealers 4 and 5 paused it passed. In the same state `issue` makes a credential for a revoked name, with its warning.

**Cause.** `pinForAudit` (`app/cli/audit.go`) asks once, for `optionalAskTimeout`, 3 s. `visit` (`app/operator/operator.go`) tries the sealers one after another in the order of their seats,
and each silent one costs 2 s. So the three that work are never asked.

**Fix.** Every command that asks the sealers now dials the next after 200 ms, and sends its request to the first that opens (`transport.VisitFirst`). Sending it to
several at once was weighed: a late copy of a lease or a pin could then follow its own release.

**Test.** `TestSilentSealersKeepNoRequestFromTheOthers`. The tester's script and its control pass.

**Cost.** A few more handshakes when a sealer is far away.
