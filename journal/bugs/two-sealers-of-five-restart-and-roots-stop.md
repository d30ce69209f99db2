# With one machine of five dead, a restart of two others stopped roots until the operator named the dead node
State: fixed
Kind: hang
Found by: an independent tester of membership
Test: `TestTwoSealersOfFiveRestartBesideADeadMachine`, `TestNothingIsSignedOrAmendedWhileTheKeepersAreAway`, `TestNothingIsSealedBeforeAKeeperHasItOnDisk`, `TestAFullStopEndsWithoutTheNodesThatWereDownBefore`, `TestANodeThatWasAwayGetsItsFirstEpochWithTheOthers`, `TestRandomOldDisksGiveNoEpochTwoRoots`, `TestSealersAndKeepersGoBackAtRandom`, `TestAQuickRollingRestartNeedsNoFounding`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** Four sealers and four nodes were up, and the leader waited for the dead node. 4e21f80 resumed by itself. Any full stop did the same, and among thousands of nodes some are always down.

**Cause.** It was a part of the cost of [never signing an epoch twice](one-epoch-signed-twice-k1.md). The two that restarted and the dead one are a majority, and may have signed a root that only the dead node kept.

**What cannot be had.** Take two runs. In one, everything stops and node X never returns. In the other, the rest of the nodes stop, X alone shows new roots, and then X stops and the sealers
return from copies made at the first moment. Those that start see the same in both. So sealers can do without X only if X could not have shown a root alone.

Having two domains keep each root would do that for every node at all times. It is safe, but a last node could then never show a new root, each answer would wait for a peer's disk and a round trip,
and dead nodes in two domains would still stop roots. It was not built.

**Fix.** Only nodes that are already down lose that right (`sealer/absence.go`, `ledger/absence.go`).
- A seal records a node as away if its report is a second late, or if it has lost its shards and said nothing since. At least three nodes, and over half, stay on the roll.
- Its registration, or a seal after it reports, puts it back, and notes an epoch B that no state in which it was away has reached.
- Until a sealer hears that some node has B on disk, it gives that node only roots that some node has, in notices and in answers. Reports and check-ins carry that epoch.
- A roll call skips a node that is away, if another shows an epoch after the one that recorded this. The last seal on an old disk may never have been committed.

**Why one epoch still has one root.** Let the sealers return with a log that ends at epoch L, and take the first node to have kept any later root. Suppose that this log has it away. Then its B, if it
has one, is after L, and it was given the root only because another had kept that one or B. So it was not the first. The first is therefore on the roll, is waited for, and stops the sealers.

That first failed if this node had [joined after the copy](newcomer-roots-signed-twice.md) or [lost its disk](empty-node-excuses-absent-ones.md).

**Tests.** `TestTwoSealersOfFiveRestartBesideADeadMachine`, `TestAnAbsentNodeIsNotTheFirstToKeepARoot` and the others of `sealer/absence_test.go`; in the simulation
`TestAFullStopEndsWithoutTheNodesThatWereDownBefore` and `TestANodeThatWasAwayGetsItsFirstEpochWithTheOthers`. `TestRandomAbsencesGiveNoEpochTwoRoots` fails if a returning node is given
its roots at once. The tester's script now seals again. `TestAQuickRollingRestartWaitsForNoNode` ended by requiring a wait for a node that had long been dead; it now loses one in the stop.

**Cost.** If the only nodes that are up were away, they get no new root until one of the others starts, or all those are named with `--lost`. A returning node's first notice waits for another's
fsync and report, and for a check-in if that has another home. While any node is away, up to three of each batch of notices are answered by one more report. Seals, snapshots, `Report`, `Notice` and `CheckIn` have new fields.

A node that dies in the stop or in the last epochs before it is still waited for, by the argument above. So is any node of a registry of three.
