# While one machine of three is dead, a restart of a second sealer stops roots until the operator names the dead node
State: limit
Kind: hang
Found by: reading the code; it is what is left of [the restart during a replacement](restart-during-replacement-k16.md) in a registry of three nodes

**The limit.** With three nodes, a sealer's restart beside a dead machine stops roots until that returns or is named with `--lost`. Four nodes need no operator.

**How it shows.** Machine C is dead, with its sealer and node, and A and B seal. B restarts. Sealing then `waits for 1 more of the keepers`, until C returns or is named with `--lost`.

**Cause.** A founding needs three keepers. From four nodes on, [no dead one is waited for](../keepers.md).

**Why no fix keeps the other promises.** The manual promises that roots go on wherever most machines reach each other, and that one machine may return from an old disk. Take this history:

1. C is cut off, for any length of time, while A and B seal. B's disk is copied.
2. The cut moves to A. B and C must seal.
3. C dies, B returns from the copy, and the cut heals.

A has seen C fall silent, then B, and then B restart. B has the disk that a power cut at the end of step 1 would have left. So both have exactly what they have in the bug, and whatever goes on there goes on here,
and signs the epochs of step 2 again. `TestAnOldMachineWaitsBesideADeadOneOfThree` plays that history, which is [within the limits](../look-alikes.md#a-restart-beside-a-dead-machine-of-three).

| Attempt | Outcome |
|---|---|
| Two keepers of three may found | Tried. The bug's test passes, and the history above signs epoch 9 twice |
| A and B log that C is out, and both must agree to take it back | Step 2 stops the roots, which takes only a cut that moves |
| The same, only once C's port refuses connections | Not built. It misses a loss of power. And a copy of A's machine that seals with B, before B goes back, would [fork again](stale-twin-beside-half-of-the-nodes.md) with no operator's word |
| B hands A its vote as it stops | Not built. It misses crashes, and forks likewise if the copy of A seals with B and C |
| Two keepers may found if both nodes have kept running | Not built. It helps only if the sealer restarts alone, and forks if a twin of A's sealer has sealed with the other two and node C, which the limits allow |
| B and C seal only after a delay, so that A can vouch for any shorter silence | Not built. Roots would stop for that long whenever a cut moves, and safety would rest on a clock |

The third would cover the most and break no stated limit. It was left out since it trades a wait for a wrong answer.

**Cost.** Roots stop from the restart until the operator acts. `status` names the node.

**Tests.** `TestARestartBesideADeadMachineOfThreeWaitsUntilThatReturns` requires the wait, and its end. `TestWithAFourthNodeRestartsBesideAKilledMachineNeedNoOperator` and `TestARestartBesideADeadMachineOfThreeNeedsItsNodeNamed` show the ways around it.
`TestARestartAndAnOldMachineLookTheSameBesideADeadOne` compares the two histories.
