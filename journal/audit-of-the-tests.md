# What became of the tests of b9282241

Redesigns removed 100 of that release's 1,448 Go tests by name, and eased others. A model that wrote none of those changes read each removed test, and looked for one that has the same fault today.
It read most successors for the sealers. Those for the store, the planner and reads were matched by name in the commit that replaced them. Tests that kept their names were compared only where listed below.

- One fault that b9282241 outlasted now [gives an epoch two roots](bugs/old-sealers-and-one-empty-node-fork.md). Its tests had gone, and the promise had been narrowed.
- Roots went on with three nodes of four down, and now stop. That is a cost of [the keepers](keepers.md).
- Ten tests have no successor. Each was of a mechanism that is gone.

## Go tests that went

A successor that is marked as new was written for this audit, since there was none. Some took their old names back.

| In b9282241 | The same fault today | Remarks |
|---|---|---|
| **Old disks and twins** | | |
| `TestRandomAbsencesGiveNoEpochTwoRoots`, `TestRandomNewcomersGiveNoEpochTwoRoots` | `TestRandomOldDisksGiveNoEpochTwoRoots`, `TestSealersAndKeepersGoBackAtRandom` | |
| `TestRandomTwinsGiveNoEpochTwoRoots` | `TestRandomTwinsGiveNoEpochTwoRoots` (new), `TestNoStormForksTheLog` | It must now end in roots, and needs no node to have kept one |
| `TestOldDisksGiveNoEpochThatANewcomerSawASecondRoot`, `TestANewcomerIsNotTheFirstToKeepARoot`, `TestANodeThatJoinsBeforeTheFirstSealIsANewcomer` | `TestOldDisksGiveNoEpochThatANewcomerSawASecondRoot` (new) | |
| `TestALostNodeDoesNotAnswerForAnAbsentOne`, `TestAnEmptyNodeDoesNotAnswerForAnAbsentOne` | `TestNoLostOrEmptyNodeAnswersForOneThatWasAway` (new) | **It fails**: [an epoch gets two roots](bugs/old-sealers-and-one-empty-node-fork.md) |
| `TestOldDisksSignNothingBeforeTheNodesReturn` | `TestOldDisksWaitForTheLogThatWasKept` | **Lighter.** One node of four goes back, where three did. The next row has three, and the same bug |
| `TestOldDisksSignAgainOnlyOnceTheLastNodeWithALaterRootIsGone` | `TestOldDisksSignAgainIfAFoundingQuorumHasGoneBackToo` | **Weaker.** It expects the fork with three nodes gone back, where it took all four |
| `TestFirstDisksSignNothingBeforeTheNodesReturn`, `TestOldDisksThatExcuseANodeStillLearnOfItsRoots`, `TestOldDisksWaitForTheOnlyNodeThatKnowsBetter` | `TestOldDisksWaitForTheLogThatWasKept`, `TestTwoNodesOfFiveGoOnAndAreWaitedFor`, `TestWhatFewKeepersHaveMarkedOutlastsOneMachine` | One node of four can no longer keep a root alone |
| `TestSealersStopWhenANodeShowsARootTheyLack` | `TestOldDisksDoNotGoOnBesideANodeThatHoldsALaterRoot`, `TestOldDisksWaitForTheLogThatWasKept` | They wait, where they exited |
| `TestLaggingSealerDoesNotVouchForOldDisks` | `TestALaggingSealerDoesNotVouchForOldDisks` | |
| `TestASealThatWasNeverCommittedIsNotShown`, `TestANodeThatOnlyNamesItsEpochDoesNotAnswerForANewSeal` | `TestASealThatWasNeverCommittedIsNotSigned` | Its nodes hide their roots |
| `TestARootThatNoNodeHadKeptIsNotShownOnceItIsReplaced` | `TestARootThatNoNodeHasSeenIsNotReplaced` | It was expected to fail, and passes |
| `TestAnAbsentNodeIsNotTheFirstToKeepARoot`, `TestARootThatNoNodeHasKeptIsNotShown` | `TestNothingIsSignedOrAmendedWhileTheKeepersAreAway`, `TestNothingIsSealedBeforeAKeeperHasItOnDisk` | |
| `TestAStaleTwinBesideADeadSealerWaitsForEveryNode`, `TestASealerThatWasGivenUpDoesNotVouchForAStaleTwin`, `TestAStaleTwinThatTakesItsNameBackHasNotKeptRunning` | `TestAStaleTwinSealsNothing`, `TestRandomTwinsGiveNoEpochTwoRoots` (new) | A third sealer that is cut off after it has met the twin comes only at random |
| `TestTwinOfASealerIsOutlivedOrStopsIt` | `TestATwinIsOutlivedOrStopsASealer` | |
| `TestASealerThatWasTakenForDeadCommitsNothingBehindTheOthersBack` | `TestRandomDeathsLoseNothing`, `TestASealerThatIsOnlyCutOffGoesOnWithEitherOfTheOthers` | An invitation no longer gives a sealer up |
| `TestOneSealerAdmitsNoOtherOnceTheThirdHasBeenBack` | `TestOneSealerAdmitsNoOtherOnceTheThirdHasBeenBack` (new) | |
| `TestALaggingSealerAdmitsNoOther` | `TestALaggingSealerAdmitsNoOther` (new) | |
| `TestForgottenAcknowledgementIsNotCounted` | `TestAnEpochThatRestsOnAForgottenAcknowledgementIsNotReplaced` | The acknowledgement may count, and the epoch must then last |
| `TestFoundingLogsBesideEmptyOnesDoNotVoteInARegistryThatHasMovedOn` | `TestFirstFoldersDoNotVoteInARegistryThatHasMovedOn` | |
| `TestTrustedFoundingLogsWaitForTheLastLog` | `TestFirstFoldersWaitForTheLastLog`, `TestEmptiedSealersWaitForTheLongestLog` | |
| `TestSeatsChangeAgainAfterTheOverrideHasDroppedAReaddress` | `TestAReaddressOutlastsTheDisksOfMostSealers` | Nothing drops the readdress now |
| `TestNoReaderGivesAnEmptiedNodeItsFirstRoot` | **None** | A node's root no longer vouches for its memory, and its keeper's mark does |
| `TestVotesAfterAStart`, `TestOnlyAnEntryOfALaterTermMakesASealerIndispensable` | **None** | They tested rules of admission that are gone. `TestFounding` has those of today |
| **Restarts of sealers** | | |
| `TestAFullStopWaitsForNoNodeThatWasDownBefore` | `TestAFullStopEndsWithoutTheNodesThatWereDownBefore` | |
| `TestANodeThatIsBackIsAwaitedAgain`, `TestAnAbsenceCountsOnlyIfANodeShowsALaterEpoch`, `TestColdStartNeedsEveryNodeThatIsNotLost` | `TestTheWordThatKeepersAreLostCoversOnlyThoseNamed`, `TestATenthOfTheNodesNeverReturnsFromAFullStop` | A start waits for a quorum, and no longer for all |
| `TestAbsentNodesGoOnAloneIfTheOthersAreLost` | `TestANodeThatWasAwayGoesOnAloneIfTheOthersAreLost` (new) | |
| `TestAFullStopWithAnEmptyNodeAndALostOne` | `TestAFullStopWithAnEmptyNodeAndALostOne` (new) | |
| `TestFloorFallsWhenItsHolderDies` | `TestRestartedSealersOutliveTheOnlyHolderOfASeal` (new) | |
| `TestColdStartNeedsAllButOneOfFive`, `TestOverrideStartsABareMajority` | `TestAFullStopNeedsOnlyMostSealers` | |
| `TestTwoEmptyDisksNeedTheOverride` | `TestOneDiskWithTheLogIsEnough` | |
| `TestAFirstStartNeedsMostNodesIfTheyAreNew` | `TestAFirstStartNeedsAFoundingQuorum`, `TestOldDisksWaitForTheLogThatWasKept` | |
| `TestAFirstStartTakesTrustDisk` | `TestAFirstStartOutlastsEmptiedLogsAndAnEarlyStop` | |
| `TestAQuickRollingRestartWaitsForNoNode`, `TestRestartOfOneSealerWaitsForNoNodes` | `TestAQuickRollingRestartNeedsNoFounding` | **Lighter** than the second. Two nodes of four are down, since three now stop roots |
| `TestAClockJumpsWhileASealerAndMostNodesAreDown` | `TestAClockJumpsWhileASealerIsDownAndNoNodeTellsTheTime` | **Lighter**, for the same reason. The nodes are up, and tell no time |
| `TestTwoSealersRestartInTurnBesideADeadThird`, `TestARestartWhileADeadSealerIsReplaced`, `TestARestartBesideADeadSealerOfThreeNeedsNoOperator`, `TestASeatWhoseSuccessorHasNotStartedCountsAsStopped`, `TestASealerThatWasNamedAsLostCountsAsStopped` | `TestTwoSealersRestartInTurnBesideADeadMachine` | No sealer has to be named |
| `TestARestartBesideADeadMachineGoesOnOnceItsNodeIsNamed` | `TestARestartBesideADeadMachineOfThreeNeedsItsNodeNamed` | |
| `TestASealerThatReachedOnlyTheFollowerCountsAsStoppedAgain` | `TestRestartsGoOnBesideASealerThatReachedOnlyTheFollower` (new) | |
| `TestASealerThatReachesOnlyOneOtherCostsNoElections` | `TestASealerThatNeverReachesTheLeaderDelaysNoRoot` (new) | |
| `TestOnlyAnInvitationForItsOwnSuccessorGivesASealerUp`, `TestAReaddressedFollowerIsNotGivenUpAtItsNextPause` | **None** | No sealer is given up now. `TestASealerThatIsOnlyCutOffGoesOnWithEitherOfTheOthers` has the cuts, but no successor or new address |
| `TestStatusDuringARollCallNamesOnlyTheSilent`, `TestALeaderNamesTheNodesThatItsRollCallMisses`, `TestStatusNamesTheNodeThatAFullStartWaitsFor` | `TestStatusSaysWhatSealingWaitsFor`, `TestTheWordThatKeepersAreLostCoversOnlyThoseNamed` | |
| `TestAnotherFormatIsNotTakenForDamage` | `TestLoad` | |
| `TestAnEntryOfALaterReleaseLeavesTheLogAsItIs` | `TestAnEntryOfALaterReleaseEndsTheStart` | |
| `TestAShortageEndsTheStartAndABadSectorMakesALearner` | `TestAShortageEndsTheStartAndABadSectorIsAFlaw` | |
| `TestTheLastRunningKeeperOfASliceIsNotReplaced` | `TestTheLastRunningCustodianOfASliceIsNotReplaced` | |
| `TestANodeWhoseDiskHangsServesWhatItsPeersHaveKept` | `TestANodeWhoseDiskHangsServesNewEpochs` | |
| **Disks and repairs** | | |
| `TestABlindPageStaysWholeIfOnlySomeUnreadLogsComeBack` | `TestARepairedPageStaysWholeIfOnlySomeUnreadLogsComeBack` | |
| `TestAPastVersionBesideAnUnreadAnnexCountsOnceThatIsGone` | `TestAPastVersionBesideAnUnreadAnnexStaysWhole` | |
| `TestAPrunedVersionThatIsCopiedBesideUnreadRowsDoesNotCount` | `TestAPrunedVersionThatIsCopiedBesideUnreadRowsStaysWhole` | |
| `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles` | `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles` | |
| `TestUnreadStepsGoOnceTheyAreGivenUp` | `TestUnreadStepsGoWithTheirFolder` | |
| `TestAPinOutlastsALifeThatBeganBesideIt` | `TestAPinOutlastsAnIncarnationThatBeganBesideIt` | |
| `TestBatchesReplayedPastAnUnreadRepairOutlastItsVoid` | `TestBatchesReplayedPastAnUnreadRepairStayWhole` | |
| `TestOfTwoLivesAtOneBatchTheOneRepairedLastIsKept` | `TestOfTwoIncarnationsAtOneBatchTheOneRepairedLastIsKept` | |
| `TestUnreadHistoryGoesOnlyOnceItIsReplacedOrNotNeeded` | `TestUnreadHistoryGoesOnlyOnceItIsReadOrSetAside` | |
| `TestAFoldThatWaitsForThePastBoundsThePendingRows` | `TestAFoldThatWaitsForAReadBoundsThePendingRows` | |
| `TestAPinThatUnreadRowsMaySpoilDoesNotCountAsACopy` | `TestAPinThatIsCopiedAfterRowsWereGivenUpStaysWhole` | Stricter: the copy must be whole in both cases |
| `TestADeadNodeIsReplacedButNotOneThatReturns` | `TestALearnerStandsByUntilTheMemberReturnsOrIsGivenUp` | |
| `TestAShardWithOneMemberLeftGetsItsQuorumBack` | `TestALastCopyIsCopiedAtOnceAndGetsItsQuorumBack` | |
| `TestALostSiteSetsOffNoCopyingAndGetsItsShareBack` | `TestASiteIsAwaited` | |
| **Reads, clients and the rest** | | |
| `TestLendPageChecksEveryRecordThatIsNotKnown`, `TestLendPageChecksTheOuterFences`, `TestAKeptPageKnowsOnlyItsOwnCells` | `TestALookGivesNoCellThatHasRottedInMemory` (new), `TestACrestSparesNoCheckOfTheCellsThatAProofShows` | |
| `TestReadySlotsProveWhatTheStoreDoesAtEveryEpoch` | `TestEveryReaderOfASlotGetsTheSameProofAtEveryEpoch` | |
| `TestAReadySlotIsNotServedOutsideTheWindow` | `TestAKeptPageIsNotServedOutsideTheWindow` | |
| `TestAReadySlotIsNotServedWhileItsReplicaRecovers` | `TestAKeptPageIsNotServedWhileItsReplicaRecovers` | |
| `TestAReadySlotProvesNoKeyOutsideItsPage` | `TestAKeptPageProvesNoKeyOutsideItsPage` | |
| `TestACoolShardKeepsAPageOnlyForManyReaders` | `TestAPageIsKeptOnlyForManyReaders` | |
| `TestAnticipate`, `TestReadySlotsGoWhenTheirShardCools`, `TestReservedTimeMovesOnlyTheShardsThatNeedIt`, `TestAHotShardsPrimaryNamesEachCutBeforeItsSeal` | **None** | No node works ahead of a seal now (44d9bd30) |
| `TestALaggingMemberShedsItsKeysAStripAtATime` | `TestALaggingPrimaryShedsItsKeysFromBothEndsAStripAtATime`, `TestASilentMemberShedsAllItsKeys` | |
| `TestANodeThatStallsIsPassedOverInProportion` | `TestAStallMovesFewReadsToABackupThatIsBusyToo` | The rule was reversed (8d9a6c3c): reads stay through a short stall |
| `TestARedialFailsAsTheAddressOfItsLastConnectionDoes` | **None** | It told a closed port from a silent one, and no sealer is now taken for dead by that |
| `TestAnEmptyDataFolderIsClaimedByOneProcess` | `TestAnEmptyDataFolderIsLockedByOneProcess` | |
| `TestGateTurnsAwayNodesButNotSealers` | `TestThrottleTurnsAwayNodesButNotSealers` | |
| `TestOnlyTheCallerIsLowered` | `TestOnlyAPoolsThreadsAreLowered` | |
| `TestScripts` | `TestKnownAnImportCrossesAVerySlowUplink`, `TestKnownAnUpgradeAfterSplitsNeedsLittleRoom` | Each of its 15 scripts was named for a file in `bugs`, which names the test of today |

## js/test

No file and none of the 120 titles is gone. One assertion changed: "reads that run out of time behind a referral are not run again" counts only the requests for keys, where it counted all. It still allows exactly two.
The other changed lines are imports, or give the helpers new fields.

## scripts/sabotage.sh

Of 167 cases, 37 are gone by name, and there are over 300 now. They were matched by name and not run. CI runs only `--stale`, which does not show that a case is still caught.

| Cases that went | Count | Cases of today |
|---|---|---|
| The roll call, waiting for every node, its five doubts, and holding back an old disk's seal | 8 | "the keepers' marks, amid old disks", "the keepers' promise before a founding", "a founding quorum above a majority", "the roots in the keepers' answers" |
| Keeping a root before it is shown (2), and withholding it from new or emptied nodes (3) | 5 | "holding an entry until it is kept", "the keeper's fsync" |
| A closed port, a later term, and the return of an ended sealer | 3 | **None.** The mechanism is gone |
| An emptied sealer's wait, and the silence of a first folder | 2 | "a founder's regard for the hash of a mark", "the keepers' marks, amid old disks" |
| Sparing a log that cannot be read | 1 | "reading a flawed log again" |
| The other keepers of a sealer's slices | 1 | "the other custodians of a sealer's slices" |
| A ready slot's fences, replica and window | 3 | "a kept page's check of its fences", "a gathered read's check of its replica", "the window's end for gathered reads" |
| A known cell's value, and a lent page's outer fences | 2 | "the check of a bough against its crest", "the check of a cell from memory" (new) |
| Ranking lives, and what replaces an unread block | 2 | "ranking incarnations by their batches", "the check of what replaces a damaged block" |
| Working beside unread files: blind pages (2), lives (3), pins (2), files (2) and history | 10 | The store no longer does. "ending a start at a failed read", the same for a fold and a repair, and "keeping a folder until the registry is whole" |

## Tests that were eased

| Test | How it was eased | Today |
|---|---|---|
| `TestABadSectorKeepsNoNodeDown` | It waited for `store.Lasting` (59ab4ea6) | Restored |
| `TestMirrorsShareTheReads` | One client of ten sufficed (9a886f2d) | Restored: one client and 80 reads. It is told that the nodes are equally near, since distance now decides |
| `TestANodeTakesLittleMoreWhileNothingIsSealed` | The window could grow by a tenth (f4d989e7) | Restored (c97a4054) |
| `TestALargePartThatWaitsHoldsUpNoOtherTransaction` | The dead shard refused (d2d17f22) | Restored. A second large part [still waits](bugs/large-parts-wait-behind-large-ones.md) |
| "once late" in `TestHowLongAPeerHasLeft` | Half a second, for one (fbe7e720) | The first form expected more than `maxUnwell` allowed, which b9282241 had too. It is back, and [the detector now passes it](bugs/late-peer-loses-its-grace.md) |
| The checker's longest root gap | It ignores gaps before the history (baa90dc8) | An earlier reading found it as strict. Not read again |
| The excuse of `chaos` for stalls | It could cover a whole run | Such a run no longer passes: `TestServiceThatStallsMostlyExcuseHasNotPassed` |
| The simulation's check of roots' times | It also notices wrong clocks between roots (91b5fab0) | Left, and right: the condition is the same. But once it is met, no later date of that seed is checked, as before |
| `TestSealersAndKeepersGoBackAtRandom` | It returned more disks | Restored, and always runs the seeds 78 and 1263 |
| `TestABusyPortWhoseRoundStallsGetsAnotherWorker` | The watching did not have to end | Restored |
| A silent member gives up all its keys | Nothing asserted it | Restored as `TestASilentMemberShedsAllItsKeys` |
| Six tests that went with redesigns | df6643c4, 59ab4ea6, 44d9bd30, 482f8ce4 | In the first table |
| The scripts of known bugs | They became tests without control runs (7eeb3687) | **Not restored.** The two that stepped real sealers' clocks have only unit tests |
| `TestRoundsFollowTheLoad` | 2.8 s at 5,500 writes a second, for 2.6 (d6caba67), and 2.55 in b9282241 | **Not restored** |
| `TestAnOverloadedNodeTakesWhatItCanSealInTime` | 3 batches, for 2.7 | **Not restored** |

Both old bounds of the last two were tried, by another than the auditor, who agrees that they should stay as they are.

- **2.6 s** holds only without the reserve before a seal, and `TestAHalfBusyNodeMakesUpForAPause` then fails with 3.1 s. That test has a fault and guards the promised 3 s. This one has no fault, and its overall limit of 2.85 s is unchanged.
  It is still a real cost: a half-busy node's slowest write may take a quarter of a second longer than in b9282241.
- **2.7 batches** holds only if the window narrows at half pace, which made light publishers miss their seals (7180b7a9). No promise counts batches.
  In b9282241 the test had no such bound, asked for 7,000 writes a second and was expected to fail. It now passes with 9,500, each in 3 s.

## Tests that were eased since bcc03b26

| Test | How it was eased | Today |
|---|---|---|
| Six tests of `sealer/seating` | They ran only in format 4 | Three run in both formats. A word without its successions keeps one signature there, since it comes from one folder of an earlier release. Given two, it lets the seats go back. The other three are about a lone signature, and format 5 has `TestOnlyAPresentSealerSecondsAWord` (new), `TestOnlyMostSealersChangeTheSeats` and `TestMostSealersOverruleOneThatHasMissedARetirement` |
| `TestAnUpdateOfTheChartTakesOnePodAtATime` | Pods were ready after 4 looks, for 8 (47feab15) | Restored |
| `TestReadyWaitsForPinsAndForTheWindowsLastCopy` | It no longer expects `ready` to refuse (76dc036a) | Left. The window is now copied, so the refusal does not last, and the test requires that the epoch survives. Only `TestTheNextMachineGoesOnlyIfNoDutyNeedsIt` has the refusal's text |
| The planner's tests of mirrors | 30 copies for 120, and none by the readers' word (af80e986) | Left. The fix removed that word. A flood now gets a smaller first wave |
| `TestAFullStopOutlastsTheOnlyKeeperThatWasUp` | It requires a wait, and then `--lost` | Left. The test was not wrong: the product gave up that automatic start, as [the cost of a fix](look-alikes.md#an-emptied-keeper-beside-old-sealers) |
| `TestNoStormForksTheLog` | It gives `--lost` if the first node is empty, and no other has the last applied mark | Left, as the same cost. That is 1 of 400 storms of three nodes, and none of the usual seeds |
| `TestATimeIsFoundBesideMisdatedRoots`, `TestATimeThatTwoRootsHaveNeverLeadsToTheMisdatedOne` | A time that the clocks passed twice may be refused, as with clocks an hour behind | Left. They required [a guess that could be wrong](bugs/at-misses-the-root-after-clocks-step-back.md). The first still allows no refusal |
| `TestDishonestNodes` | Its liar remembers request ids until its first cue | Left. It forgot them from the start, so an honest resend across a handback got it banned before any attack, and the test timed out. The attacks and the checks are the same |
| `TestRootsKeepTimeWhileTheKeepersChurn` | It waits for its last scheduled stop before it heals the faults | Left, and checked by another. The faults, seed and limits are the same |
| Four cases of the hold's tests | They expect the hold to last | Left, and checked by another. They had demanded [a loss that freed nothing](size-of-the-hold.md) |

## The sealers' tests that changed since 3a833e14

A tester (a model) who wrote none of these changes read them.

| Test | How it changed | Verdict |
|---|---|---|
| The simulation's `settle` | Among three nodes it gave the operator's word whenever asked, and always named the first node | **Tightened.** It names the node that the sealers call emptied, and only if a fault has harmed that disk. The old form relied on [a bug](bugs/leftover-name-gives-the-word.md), and would have hidden a wait with no cause. It hid none: a whole run passes, and gives the word six times |
| `TestNoLostOrEmptyNodeAnswersForOneThatWasAway` | It gave the word at every size | **Tightened.** It gives none while only one keeper lacks a mark |
| `insist`, in the tests of retired sealers | It no longer replayed answers that were meant for an earlier boot | **Restored.** No test failed without that check, and `scripts/sabotage.sh` now has the case |
| `TestASearchByTimeNeedsNoTiles` | Deleted | **Restored.** It passes as it was |
| Five tests that became `TestWhichTimesAreRefused` | The table is exact, and so stricter, but lacked a single misdated root | **Two rows added** |
| The other tests that now give the word, or `--lost` on each sealer, or `--without` | They expect the waits of the new design | Right. The full stops first require the wait or give the word only if asked, and `TestAFullStopOutlastsAnEmptiedKeeperOfFour` keeps the start without an operator. The storms' helper answers only for an emptied node of three |
| The deleted tests of the three-second inquiry, such as `TestOneNodeThatIsNoKeeperExposesARetiredSealer` | The inquiry is gone | Right. Their successors give the victim no informant at all |
| The tests of watches, in Go and TypeScript | An epoch must now be gone by a statement, and the rule of two seeds went | Right, and stricter: the liar may be the only seed or a front. The test on real processes lost its second put, and now checks that the epoch had left the window |
| `TestNodesThatAreAllCutOffHideNoStepBack` | A time before a jump that nothing has undone is refused, where it was answered | Right. That is the design's stated cost, and the manual lists it |
| `TestSealerOnAFullDiskEndsAndReturns` | One end and a wait, for three ends | Right. The process now waits by design, and the test still requires its return |

## Limits that changed with the TypeScript tests' clock

The tests that went onto [the simulated clock](typescript-test-clock.md) kept their limits. These, which stay on the real one, did not.

| Test | Change | Why it asserts as much |
|---|---|---|
| "a name whose lookup hangs is looked up once" | No timeout, for 3 s | It counts lookups. A client that waited for the dead name would now hang, where it passed after 3 s |
| "a live cluster, from another origin, past a liar" | Requests have 120 s, for 10 | The honest nodes are now held until the liar has been caught. It asserts answers, and no time |
| "a reply is bounded in size and time" | The reply of 65 MiB has no timeout, for 10 s | Only its size may end it. The 50 ms of the other half are unchanged |
| All that start a cluster and name no window | A window of 7,200 epochs, for 600 | None of them expects an epoch to leave it |

## Tests of the hold, the formats and reads that changed since 3a833e14

A tester (a model) who wrote none of these changes compared each with its old form.

| Tests | Verdict |
|---|---|
| `TestASealerEndsOnlyAHoldThatFillsItsDisk` | **Eased.** It filled only a follower's disk, where it had filled the leader's. It now does both |
| `TestMostSealersConfirmOrUndoAWordThatAnEarlierReleaseSaved`, for three tests of one signature | **Eased.** It no longer repeated the lie after the correction. Restored. Its case of notices is rightly gone, since a node with unconfirmed seats does not start |
| The hold's cases of a shard that has left, and of an outgrown node | Rightly changed: they expect a release with no loss, which is stricter. All had one shard, which [hid a loss](bugs/hold-ends-after-an-early-release.md) |
| `TestAHoldLeavesANodeHalfOfItsRoom`, and the other tests of the hold | Rightly changed. They now go through the disks' free bytes and the reports. A node that is short no longer ends a hold that cannot help it |
| `TestMove`, `TestAFormerHolderThatIsDamagedDeletesItsFolder` | Rightly changed. A pin keeps a former holder only until it is copied, which `TestAFormerHolderGoesOnceTheMembersHaveItsPin` checks both ways |
| The tests of missed and false purges, two of expiry, and `TestAPowerCutAtAnyWriteLosesNothingReported` | As strict or stricter. A false word may no longer stop reads. The power cut's further epoch only brings the statement in line with the list |
| The rolling upgrade from the last release, and the cases of format 4 in seating, `remove`, drains, moves and domains | Rightly deleted, or run in format 6. The full stop has a recorder and power cuts. `TestAMachineThatIsUpgradedAloneCanGoBack` has all its checks, for three releases |
| The tests that expected `ErrMisled`, or that use `Recall` for `Hear` | Rightly changed. They still require the true seats, and now that no process ends |
| The chart's tests | Stricter: they add a sidecar and seven cases of seats |
| The search's test, the two of guesses, and the tile's | Rightly changed with the search's removal. The refusals must now name the former holder, and a node that lags must serve more tiles |
| The importer's old line ends, and `TestT10SlowDisksStarveNoTransactions` | The first now imports the exact record. The second has the same load and limits |

## Tests that changed with proven outcomes

Another than their authors compared these with 3a833e14.

| Test | How it changed | Verdict |
|---|---|---|
| The history checker | A replay of a failed transaction could be plainly `refused` | **Too wide, and tightened.** That is right only while a shard shows nothing, but for transactions with rivals nothing judged it. It now counts as a failure of service |
| `TestResendOfKeepsTheIDAndStaysRefused` | It compared only the nonce | Restored: the epoch too |
| `TestARetryNamesTheFirstEpochInWhichAConditionFailed` | It became rows of `writes.json`, without "a retry names no later failure" | That row is restored |
| TypeScript's four tests of disputed objections | They lost their transaction | Restored. Their second put went with the disputes |
| Both clients' tables of outcomes, and the tests of false acknowledgements, appeals, `RetryOf` and rights | `unknown` became a proven `refused` or `sealed`, and an objection is no longer final | Right by the design. The cases without proofs still require `unknown` |
| `TestARefusalSpendsNoID`, and the 429 without a proof | `refused` became `unknown` | Right, and stricter: a node's word proves nothing |
| The importer's tests of ids and expiry, and Go's two of disputes | A refused line gets a new id at once; some were deleted | Right. A refusal is proven, and a line in doubt must still keep its id |
| `TestACopyPassesNoChangeThatWasRefused` | It requires a wait for the furthest deadline, and no longer for an id's life | Right |
| Four tests with less patience, in both clients | An objection is now retried | Left. They assert the same results |
| `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` | It was expected to fail, and now runs on real nodes | Stricter |
| `TestR7FalseIDsAreNotTaken`, and two tests of ids that moved | New types | As strict |

## Tests of the store and of damaged volumes that changed since 3a833e14

A tester (a model) who wrote none of these changes compared each with its old form.

| Tests | Verdict |
|---|---|
| The manifest's cases in `TestDamageThatLooksLikeATornTailIsReportedAndKept`, `TestDamageIsRefusedAndReplaced` and `TestOnlyAFaultThatMayPassMakesOthersWaitForAVolume` | Rightly changed. They required a loss that no longer happens. `TestASoleArchiveLosesNothingWithAFileThatHasNoRecords` has their old faults, and allows no loss |
| `TestAnyOneBitOfAManifestIsMended` | Rightly deleted with its function. Its successor had no flipped bit within a manifest, and now has two |
| Three tests that plant wrong rows in the store | As strict. They plant the same rows, and only skip the store's `catchUp` afterwards |
| Three tests of the value cache | The same sizes and limits. One now bounds the cache's own bytes, where it bounded those of an otherwise empty store |
| `FuzzPageLists` | As strict. It calls the parser itself, and no longer through a store |
| `FuzzStateDiff` | As strict. It makes the same checks and encodes both page lists. It no longer asks for the trace of a version edit, but never got one: that takes over 512 pages, and its shard has room for 64 |
| The safeguard "checking values after files were given up" | It is still caught |

Dividing the store removed no test, by name.

## Tests that the testers changed with their own fixes

Another tester (a model) compared each with its old form. None needed restoring.

| Tests | Verdict |
|---|---|
| `bringBackTheLog`, in the test of sealers that go back | Right. It gives the word only while that is true, among three nodes, and for a disk that a fault has harmed. The limits and the check for forks are the same |
| The simulation's `settle`, and `TestNoLostOrEmptyNodeAnswersForOneThatWasAway` | Stricter |
| The sealers' stand-in nodes | Right. They follow the real keeper's new rule, and so look emptied for longer |
| `TestTheRightToAFirstStart` | Right. One check is made a day later, since the right that was renewed for then no longer counts a day early. It has two more cases |
| The fixture of `TestTheHoldEndsOnlyIfThatHelpsAndNothingGentlerWould` | Right. Its leftover is now one that the node holds, and no expectation has changed |
| `TestAReaderIsToldOfChangesThatPassedWithoutIt`, and `TestAConfirmationCountsOnlyForItsOwnRun` | Stricter. The warning became a stop, which a second try must not pass |
| `TestAnOfferLeadsToNoOtherFile` | Stricter. It also confirms a step before it compares the other file |
| `TestAPrimaryThatOffersOnlyAppealedTransactionsLosesTheShard` | It was expected to fail, and left `known_test.go` with its fix |
| TypeScript's test of a shard with one member left | Stricter: paused members, idle connections and another transaction, within the same ten beats |
| The upgrade without a dead machine | Right. Today's client does not write to an earlier release, so that release's `import` writes the same records |
| The writes to versions in the test of history, the stream's proofs, and the proxy of TypeScript's proofs | As strict. The first run at once, the second needs no bound on an inquiry, and the third answers 502 once its seed has closed |

## Tests that changed with the lessors in the annex, and with the limit on excuses

Another tester (a model) compared each with its old form. None needed restoring.

| Tests | Verdict |
|---|---|
| `TestAnArchiveAsksWhomeverTheLedgerMayHave` and `TestOnlyALaterListReplacesAnArchivesLessors` | Rightly deleted with each archive's own list. The tests of terms and of missed changes of keepers take their place |
| `TestAnArchiveFromAnOldBackupGetsNoLeaseFromFormerKeepers` | Rightly changed, but to another fault. In the old one all former keepers were deaf from the start, and `retain` would now refuse there, which "former keepers are cut off" checks |
| `TestRetainReturnsOnlyOnceNoArchiveCanServeByTheOldRetention` | Stricter. One success became a refusal, one refusal has other words, and there are eight more cases |
| `TestNoOneKeeperCanHideAStatementFromAnArchive` | As strict for the old quorum, and it also checks the new one. Its name is true only of the strict one |
| The archives' stand-in world, and the test of vouching | Stricter: a keeper cannot be asked until its address is learned. `archived` now waits until the statement is stored, and the spared file of lessors is gone |
| `TestAPrimaryWhoseAccompliceFeignsABacklogLosesTheShard` | It was expected to fail. The same fault now passes within the same five minutes, and there are two more cases |
| The two tests in which appeals move no shard | The same loads and limits. They last two minutes, so they now show only that no shard moves before the three |
| The safeguard "the receipt for a round's offers" | Rightly changed. With the safeguard removed, the test that it named before now passes, and the one that it names now fails in three cases |

TypeScript's test of a shard with one member left was compared again, and is stricter, as said above.
