# A silent sealer counts as stopped if another address of its name refuses connections
State: fixed
Kind: hang
Found by: an independent tester of the dialling

**How it showed.** Each of three machines had a name with two addresses, and listened on the first, with `--bind`. A follower's machine was paused for 20 s, and packets to its first address were dropped.
The leader logged that the sealer counts as stopped, since `its port is closed`. As it returned, the other follower's machine went silent. Two sealers of three ran and reached each other, but 30 s later a write was refused.
That was so in three runs of three, and in none of three on ee7c81b. [The manual](../../docs/faults.md) says that roots continue on the side with most sealers.

**Cause.** `Dialer.DialContext` (`internal/net/dial`) returns the error that comes first, and a refusal at any address comes before another's timeout. `net.Dialer` returned that of the first address.
`endDeadSealer` takes `ECONNREFUSED` as proof that the process has stopped, which holds only if every address refuses.

**Fix.** A dial returns the failure that leaves most doubt, so it is refused only if every address refuses. An IPv6 address that this machine has no way to dial does not count.

**Test.** `TestADialIsRefusedOnlyIfNoAddressLeavesDoubt`. In the tester's script the write is sealed.

**Cost.** A stopped sealer whose name also has a silent address was treated like one whose machine is silent, until [a later fix](stopped-sealer-has-a-silent-address.md).
