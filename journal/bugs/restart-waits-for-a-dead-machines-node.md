# While one machine of three is dead, a restart of a second sealer stops roots until the operator names the dead node
State: open
Kind: hang
Found by: reading the code; it is what is left of [the restart during a replacement](restart-during-replacement-k16.md) in a registry of three nodes

**How it showed.** C's machine is dead, with its node, and C counts as stopped. B restarts, and A admits it. The leader then logs `waiting for nodes to show their newest roots`.
With more nodes it is the same for any that is down and does not count as away.

**Cause.** Only one sealer has kept running, so the roll call needs every node on the roll, and at least three stay on it.

**Why it stays for three machines.** To A and B, and to the two nodes beside them, a plain restart looks the same as this: a copy of A's machine has sealed with B, and B's machine is back from a snapshot.
Going on would then sign an epoch twice. Half of the nodes sufficed for a while, and [did just that](stale-twin-beside-half-of-the-nodes.md); that entry has the other attempts.

**Cost.** Roots stop from the restart until the operator acts.

**Fix.** With [keepers](../keepers.md) a restart needs two thirds of them, and at least three. So from four nodes on no dead node is waited for. For three machines the argument above stands, and
[the manual](../../docs/faults.md#when-the-sealers-do-not-resume) states it as a limit: `status` names the node, and `--lost` goes on without it.

**Tests.** `TestWithAFourthNodeRestartsBesideAKilledMachineNeedNoOperator`, and for the limit `TestARestartBesideADeadMachineOfThreeNeedsItsNodeNamed` and `TestTwoSealersRestartInTurnBesideAKilledMachine`.

**What is open.** Three machines, for which we know no safe fix. `TestARestartBesideADeadMachineOfThreeNeedsNoOperator` is expected to fail.
