# One damaged `deputy.pem` fails every renewal, and `join` then retires a healthy sealer for one that cannot start
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** One character changed in the signature of sealer-1's `deputy.pem`. It started, was `ready`, and logged nothing. `renew` then failed on every machine, though two other sealers were sound.
`join` exited with 0, and the new process failed at each start with `certificate signed by unknown authority`. Repeating `join` changed nothing. If it replaced sealer-3, two of three were left.
[The manual](../../docs/faults.md) says that a damaged disk needs no operator. By the code, the renewals that processes make by themselves fail too.

**Cause.** `openSealer` (`app/daemon/roles.go`) and `certify` (`sealer/admin/join.go`) never check the deputy against the authority. `visit` (`app/operator/operator.go`) takes the first sealer's
answer, and `Renew` asks no other when that proves bad. `Admit` (`app/registry/join.go`) stores the certificate unchecked, and a new sealer also inherits the damaged file. A file that does not parse at all is harmless, since the next sealer is then asked.

**Test.** The tester's script, among the known issues.
