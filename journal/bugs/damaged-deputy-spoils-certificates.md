# One damaged `deputy.pem` fails every renewal, and `join` then retires a healthy sealer for one that cannot start
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** One character changed in the signature of sealer-1's `deputy.pem`. It started, was `ready`, and logged nothing. `renew` then failed on every machine, though two other sealers were sound.
`join` exited with 0, and the new process failed at each start with `certificate signed by unknown authority`. Repeating `join` changed nothing. If it replaced sealer-3, two of three were left.
[The manual](../../docs/faults.md) says that a damaged disk needs no operator. By the code, the renewals that processes make by themselves fail too.

**Cause.** `openSealer` (`app/daemon/roles.go`) and `certify` (`sealer/admin/join.go`) never check the deputy against the authority. `visit` (`app/operator/operator.go`) takes the first sealer's
answer, and `Renew` asks no other when that proves bad. `Admit` (`app/registry/join.go`) stores the certificate unchecked, and a new sealer also inherits the damaged file. A file that does not parse at all is harmless, since the next sealer is then asked.

**Fix.** `pki.ParseDeputy` certifies a trial key and checks the result against the authority. A sealer does that before it uses an invitation and before it certifies. If it fails, the sealer answers
`Unavailable`, so the visitor asks the next, and no newcomer inherits the file. It also logs an error at its start. A sealer whose file is missing or unreadable now starts in the same way, and one
whose clock is far out no longer uses an invitation that it cannot finish.

**Cost.** The file is not fetched from another sealer, which would take a new message that carries a private key. The others do the work until it is copied or the sealer is replaced.

**Test.** `TestASealerWithADamagedDeputyLeavesCertificatesToOthers` changes each byte of the certificate in turn. The tester's script renews and joins.
