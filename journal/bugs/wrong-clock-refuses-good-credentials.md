# A node whose clock is days out refuses valid credentials as `forbidden`, and keeps its primaries
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** In a registry that was a month old, the clock of one node of three was two days slow. A publisher's credential was issued, which `issue --help` says works at once.
Every `put` to that node's shards ended with `refused: forbidden: ... tls: bad certificate` and exit code 4, for the 45 s that were tried. The other shards took its writes. `status` showed nothing wrong, and no primary moved.
A clock that was two days fast did the same to a credential with one day left. [The manual](../../docs/troubleshooting.md) has `ClockWrong` only as a warning, to be put right before a sealer goes down.
With a minute's error nothing was refused.

**Cause.** `Standing` (`node/signatures.go`) goes by the newest root's time, "since this node's own clock may be wrong". Two checks before it go by that clock: `Credential.verify` (`net/pki/credential.go`) in the
handshake, which allows for `maxClockSkew`, a day, and only at a certificate's start, and `publishers.check` (`node/api/publishers.go`). Clients take `forbidden` as final, and the leader's probe shows no publisher's certificate.

**Fix.** Both checks of the write port go by `Service.RegistryTime`: the newest root's time plus its age. Since that root came, it counts by [the machine's uptime](corrected-clock-refuses-credentials.md), so a machine that was suspended
does not take an expired credential. And no process or Go client refuses a certificate as not yet valid: none is issued for later, so that only ever showed a slow clock. That also lets a slow sealer admit a new operator or node.

The peer port had [the same mistake](peer-port-expires-by-its-own-clock.md).

**Test.** `TestCredentialsExpireByTheRegistrysTime` and `TestAServersClockEndsCertificatesAndDelaysNone`. The tester's script, which shifts the time of one process, passes with a slow clock and a fast one, as does its control.

**Cost.** One more reading of the clock for each request or message of a stream. A credential that was issued on a machine whose clock was ahead works at once, and lasts that much longer.
