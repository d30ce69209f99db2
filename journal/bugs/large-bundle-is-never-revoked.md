# `revoke --file` takes minutes over a file of 2,100 certificates, and then revokes none, at every try
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With 2,200 credentials issued, a file of 200 took 24 s to revoke, on a busy machine. One of all 2,200 took 290 s, and ended with 1 and `no sealer confirmed the request, which may still take effect`.
None was revoked. [The manual](../../docs/publishers.md#revoke-one) names no limit for a file, and says to run it again. A file of 2,000 works.

**Cause.** `revoke` (`app/cli/revoke.go`) sends all the keys in one amendment, and a sealer hangs up on a visitor's request of over 64 KiB (`maxVisitRequestBytes` in `net/transport/visit.go`).
Before that, `revokeFile` calls `checkNewest` for each key, which reads all of `issued/` each time.

**Fix.** `revoke` reads `issued/` once, checks the whole file, and sends 2,000 keys at a time, the operator's own last. If a later change fails, it says how many are revoked.
Any other request past the limit, such as a `readdress` of hundreds of processes or a huge certificate for unsigned writes, is refused before it is sent (`transport.VisitFirst`).

**Test.** `TestThousandsOfKeysAreRevokedThoughTheFirstIsTheOperatorsOwn` and `TestARequestThatNoSealerWouldReadIsRefused`. The tester's script passes, also with `issued/` in place: about 7 s for 2,100.

**Cost.** A file of over 2,000 keys is not revoked in one epoch, and a fault can leave it half done until the command is repeated.
