# A killed sealer does not count as stopped if its name also has a silent address
State: fixed
Kind: hang
Found by: an independent tester of the dialling
Test: none, since the mechanism is gone. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it shows.** Of four machines, the three with sealers had names with two addresses. Each listened on the first, and a firewall dropped packets to the second. A follower's processes were killed, so its port refused connections.
The leader never logged that it counts as stopped. The other follower restarted 20 s later, and after another 30 s a write was refused as `recovering`.
That was so in three runs of three, and in none of three on ee7c81b. [The manual](../../docs/faults.md#when-the-sealers-do-not-resume) says that a restart does not wait for a sealer whose port refuses connections.

**Cause.** `Connector.race` (`internal/net/dial`) returns the failure that leaves most doubt, here the timeout at an address on which the sealer never answered. So `endDeadSealer` sees no `ECONNREFUSED`.
That is the recorded cost of [an earlier fix](second-address-gives-a-sealer-up.md).

**Fix.** Peers dial through a `Redialer`, which reports the failure at the address of its last connection.

**Test.** `TestARedialFailsAsTheAddressOfItsLastConnectionDoes`. The testers' scripts for both bugs pass.

**Cost.** One address in memory for each peer.
