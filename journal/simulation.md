# Simulating the cluster

## The problem

The node, the replica and the sealers each had tests, and a cluster of real processes survived `kill -9`.
But the faults that lose data need several rare things in a row, and a real run cannot be repeated.
The node's own glue (recovery, commits, the session with the
sealers) had no test but the end-to-end ones. We wanted the real code, Pebble and the curve included,
under a seed.

## How jobs run

A machine's loop is easy to simulate. Its jobs are not: they block on peers and fsyncs, and Pebble has
goroutines of its own.

| Option | Outcome |
|---|---|
| Run each job whole, at one instant | What the sealers' first harness did. A repair's requests take no time, and no crash falls between two disk operations. Replaced; the sealers' tests now use the shared simulation. |
| Real goroutines under `testing/synctest` | Not built. A goroutine that waits for a mutex does not count as blocked there, the store takes locks around Pebble, and the order among runnable goroutines is not the seed's. |
| Jobs as coroutines (`iter.Pull`) | Chosen. A job gives way at each request to a peer and each change to a file, and one thing runs at a time. |

Inside Pebble a job cannot give way, so a file system may declare itself `engine.Lockstep`: each flush is
then waited for, and nothing is compacted. A process can still die before any of Pebble's writes. That
costs the simulation Pebble's compactions and a store without room, which the store's own tests have.

A dead process gets no errors. The disk is copied at the moment of death, and the dead boot finishes its
jobs on the old copy, unheard. So no code runs a path that a real crash would not.

Pebble's `MemFS` was not used for the disk. It lists folders in map order, draws its lost writes in map
order, and keeps or loses whole 4 KB blocks, which never tears our small records.

## What it costs

A first version took 0.9 core-seconds a seed. The profile is flat: pairings 18%, garbage collection 12%.
Eight shard numbers for twelve, fewer epochs and a lazier collector gave 0.58. A finished subtest keeps its
clean-up function, which kept its whole world: 12 GB after 1,000 seeds. Without that it is 0.47 and 1.5 GB.

## What it found

In the order met. Seeds are left out, since any change of the code changes what a seed does. Most faults
now have a directed test, named [below](#which-test-covers-which-fault).

| Found by | Fault | Fix |
|---|---|---|
| 2 of the first 48 seeds | After a failed fsync the node exits, as it must. Its next boot read that batch from the page cache, synced the file and attested. But Linux takes the pages of a failed fsync for clean, so the batch was on no disk. | Each append starts with a mark, and opening the WAL writes the last one again. |
| 3 of 2,500 | A process was killed, or its fsync failed, between making its data folder and syncing the parent. The next boot found the folder and synced nothing, so a power cut could take everything. | A folder that exists is synced too. |
| 1 of 2,500 | **Acknowledged writes lost.** A shard had split twice since the last flush. On replay the grandchild did not see that its parent was itself about to be split off, and began a repair; the replay then left it out. With the other copy's disk wiped, it was gone. | A half waits for its whole line of parents. |
| Reading around that | **The same loss**, twice more. A node that finds the parent behind repairs it without replaying the split, if it died before hearing of the seal, or had retired the split but not yet logged that. Both were then shown by directed tests. | The child's sealed position proves that the split was sealed. A split's mark is logged at once. |
| 5 of about 5,200 | **The same loss**, a fourth way: the parent had moved off the node while the upper half stayed. We had seen this case while fixing the others, and wrongly judged it too narrow to matter. It needs a window shorter than the time between two flushes, or a node that is down that long. | A shard that has left still replays its sealed splits before it is dropped. |
| 1 of 2,500 | A flipped bit in a table that only reads of single rows touch. The repair's scan met nothing and salvaged nothing, so the replica was found damaged again at every read. | A repair starts with the salvage. |
| A directed partition | A primary that is heard but hears no backup refused writes for ever. Only it complained, and a grant takes two. | A pulse says whether its sender hears the receiver. Complaining at once cost a generation whenever a lone backup restarted, so it waits 1.5 s. |
| Seeds that did not replay | The unsynced file that vouches for Pebble's manifest, torn inside its checksum, was read as another checksum. An ordinary power cut then rewrote the whole store. It showed as a difference between runs because the manifest holds the real time. | Only a whole line counts. |
| A deadlock of the simulation | Reading the salvage showed that a failed fsync of a folder there was logged, and did not end the process. | It goes through the same guard as Pebble's. |
| Moving the sealers' tests over | When the leading sealer died just before a seal, a node could turn to the dead one, then get the late notice from its old home and stop looking. Its attestations went nowhere for several epochs: 5 of 8 rounds of a directed test. The old harness's one seed had missed it. | The node takes back the home that answered. |
| 2 of 600, with one process left faulty | A leading sealer that one follower could hear and the other could reach stopped all roots for ever. It took the second one's requests for votes as a following. | Only replies count. |
| 2 of about 5,200, the same way | A sealer that the leader could not hear still got entries, gave notices and kept its nodes, whose reports it could not pass on. | The leader sends no entries to a silent follower. |

Two lessons. Every loss of data came from one assumption, that a replica's durable state is its own
store and its own batches; the upper half of a split is neither until the next flush. Flushing at each
split would end all four cases at once, but holds back the new half's first cut for a flush, when splits are
most frequent. It is measured in split-recovery.md, and ends only two. And checking progress only after the faults have healed finds no
stall that a lasting partition causes. Three of these needed a fault that stays.

After the first loss we added a last fault to two seeds in five: every node loses power and one loses
its disk. Finding a batch's bytes on two disks does not show that either node would rebuild the shard from them.

## Wrong guesses in the simulation itself

- We expected Pebble to be repeatable once flushes were waited for. It also deletes its empty log beside
  the rest of `Open`, and 5 of 100 seeds diverged. The simulated disk now leaves those files.
- A salvage syncs the folder above the store under its lock. Giving way there deadlocked a run.
- The first check of the window asked for an epoch that was committed but had not reached the nodes yet.

## The checks can fail

`scripts/sabotage.sh` builds the tests with one safeguard removed through `go test -overlay`, so the
product has no switch for it. With the directed tests and the 16 default seeds:

| Removed | Tests that name the rule | Seeds among them |
|---|---|---|
| The WAL's fsync | 61 | 16 |
| The generation test, in the ledger and the leader's pool | 1 | 0 (1 of 40 in an earlier run) |
| The second attestation, in both places | 16 | 7 |
| The comparison of a recovered commitment with the sealed one | 1 | 0 |

The last column is why the directed tests exist. The fence matters only if the same boot leads again
before its old attestations arrive. The recovery check matters only for a store that is wrong and passes
every checksum, so the test forges one through the store's own interface. Our first attempt to remove that
check was not caught, rightly: it is made in three places, and we had left one.

## What is covered

A seed and a commit replay a run exactly; `TestASeedReplays` compares hashes of every message and
answer. A seed picks 3 to 5 nodes, 3 or 5 sealers, 1 to 3 shards that may split into 8, the epoch
interval, the window, the memory budget, and up to six kinds of fault. Half the seeds run the real
planner with low thresholds. The others split, move and mirror shards at random.

| Part | Faults |
|---|---|
| Process | Killed or cut from power, also before any change to its disk and just after any message; paused; in a crash loop; all restarted at once; started twice from copies of one disk; a clock that is hours out or runs 10% fast or slow; a bit flipped in a batch in memory |
| Disk | Unsynced writes kept, lost or torn; slow, stalled or full; one failed fsync, whose bytes stay readable and are never written; bits flipped, files cut short; wiped; restored from an old copy; a store that is sound in itself but holds other records |
| Network | Messages lost, doubled and reordered; partitions that are total, partial or one-way; a node without its sealers, or with only them |

At most one node and one sealer at a time have lost data that they had synced. That is what the
promises cover.

A disk may be damaged for good, or fail its calls for a while. One that only did that must give its shards without a peer, from its store or the folders that it has set aside. No id may be called too old
inside its two minutes, and an epoch of the window may be unprovable only if every node that attested it has since been harmed.

Clients put and delete, with conditions, and retry with the same id. They send transactions, whose transfers must keep their sum, and one node may lie about its offers. They read keys, ranges in both orders,
diffs, pages and roots, at new and old epochs. A model takes only the order of writes from the cluster, and works out
every key at every epoch.

| When | What must hold |
|---|---|
| An attestation leaves | Its batch would outlast a power cut on that disk, and every member computed the same commitment. |
| An epoch is committed | It follows the last. Each new cut descends from the one before, is of the generation in force, and was attested by two members. No write is applied twice, or after every attempt was refused. The shards tile the keys and add up to the root. |
| A root is signed or shown | It is the committed one, and no sealer signs two for an epoch. |
| A write is answered | The outcome and epoch are the model's. An acknowledged write is on two disks. |
| A read is answered | The proof verifies against that epoch's root and matches the model. Pages add up to the sealed commitment. |
| A process ends itself | The cause is a failed fsync, a full disk or a twin. After a failed fsync it must. |
| The faults end | Each within a simulated minute: every shard takes a write, every process catches up, and every replica's records are the model's. If no disk was harmed, sampled epochs of the window are provable. |
| One process stays faulty | Every shard still takes a write. Half the seeds end this way. |

The simulation leaves out what a seed cannot order, which other tests cover.

| Left out | Covered by |
|---|---|
| Direct and batched I/O, and a disk that fills up gradually | `internal/node/store`, `internal/testing/chaos` |
| Two goroutines inside the store or the read path at once | `internal/node/store`, `internal/node/reads` |
| Repairs that compete with a real load, and a heap at its limit | [`chaos` beside `bench`](history-checker.md#faults-under-a-real-load) |
| TLS, HTTP, the Go client, joins and the replacement of sealers | `internal/testing/e2e` |

### Safeguards that are removed on purpose

`scripts/sabotage.sh [PATTERN]` removes one safeguard at a time through a build overlay, and requires that a
test names the broken rule.

| Removed | Caught by |
|---|---|
| The WAL's fsync, the generation fence, the second attestation, the recovery check, the check for a retried write | The simulation, as R1, R8, R2, R10 and R7 |
| The sealers' roll call, or the majority's clock | The simulation, as an epoch signed twice or misdated |
| The fsync of the store's logs or tables, or of their names | The store's tests, which cut the power at every change |
| The order of rows and steps, or of a split's halves | The same |
| The stop after a failed fsync, or the check of a page against its digest | The store's tests |
| Backups' checks for a signature, a replay or a revoked publisher | `e2e.TestDishonestNodes`, as a false record |

### Which test covers which fault

A test without a package is in `internal/testing/sim`. Every seed also checks the rules marked *seeds*.

| Fault | Tests |
|---|---|
| A crash between fsync, apply, attest, seal and flush | `TestCrashAtEachStepOfAWrite` |
| A power cut just after an acknowledgement | `TestPowerCutJustAfterAnAcknowledgement` |
| A damaged replica becomes primary | `TestDamagedReplicaBecomesPrimary`, `TestScrubFindsRotThatNobodyReads` |
| A sealer's files are damaged | `TestDamagedSealerDropsNoShard`, `sealer.TestDamagedFilesDropNoShard` |
| An old or empty disk rejoins while one peer is down and one lags | `TestForgetfulAndLaggingReplicasMoveNothing`, `sealer.TestForgetfulAndLaggingSealersElectNobody` |
| A primary is paused past a failover | `TestPausedPrimaryAcknowledgesNothing` |
| A crash while the log is trimmed and a shard lags | `TestCrashAtEachStepOfALogTrim` |
| An fsync hangs | `TestHungFsyncMovesThePrimaryWhileRootsContinue`, `sealer.TestLeaderWithHungDiskGivesWay` |
| An fsync fails | `TestFailedFsyncEndsTheProcessAndAcknowledgesNothing`, `TestBatchWhoseFsyncFailedIsWrittenAgain` |
| Forged absence and range proofs | `verify.TestSplicedProofsNeverLie`, `verify.TestEveryByteMatters`, `verify.TestVectors` |
| A bit flips in one replica's delta | `TestFlippedDeltaIsNeverSealed`, `sealer.TestWrongAttestationsAreNeverSealed` |
| A sealer dies between computing, committing and signing | `sealer.TestRestoreAtEachMomentOfASeal` |
| Pruning sticks, or fights with readers | `store.TestDiskUseLevelsOff`, `repair.TestRepairOutlastsTheWindow`, `e2e.TestExportOutlastsTheWindowAndSplits` |
| One-way and partial partitions; a primary with only its backups, or only the sealers | `TestPartitionedPrimaryIsReplaced`, `TestLeaderThatOneSealerHearsAndAnotherReachesResigns`, `TestNodesLeaveAHomeThatTheLeaderCannotHear`, `TestLateNoticeStrandsNoNodeAtADeadHome` |
| Two processes from copies of one disk | `TestTwinOfAPrimaryEndsTheFirst`, `sealer.TestTwinOfASealerIsOutlivedOrStopsIt` |
| A crash loop | `TestCrashLoopCostsOnlyTime` |
| A full disk | `TestFullDisksRefuseAndRecover`, `store.TestAFullDiskHealsItself`, `chaos.TestNodeStartsOnAFullDisk` |
| A repair that is slower than the writes | `TestSlowRepairCostsOtherShardsNoBatches` |
| Skewed clocks; lost, doubled and reordered messages; everything restarted at once | `TestSkewedClocksAndABadNetwork` |
| A slow client | `chaos.TestSlowClientsDelayNobodyAndAreDropped` |
| Overload | `TestALoaderIsSlowedAndOthersPassItsBacklog`, `TestStalledStrangersTakeNeitherMemoryNorRoomFromOthers`, `TestOverloadIsRefusedAtOnceAndPasses`, `chaos.TestOverloadIsRefusedWithinTheMemoryBudget` |
| A crash around a split, and then a lost disk | `TestTwoSplitsInARowAreReplayed`, `TestSplitIsReplayedByANodeThatMissedItsSeal`, `TestSplitIsReplayedByANodeThatRetiredItLate`, `TestSplitIsReplayedByANodeThatItsParentHasLeft` |

| Rule | Tests |
|---|---|
| R1 | *seeds*, `replica.TestR1AttestsOnlyWhatIsDurableAndComputed` |
| R2 | *seeds*, `ledger.TestCutsAreTestedWhenApplied` |
| R3 | *seeds*, `TestLastReplicaRefusesWritesAndServesProofs`, `sealer.TestEpochsKeepTimeWhenBusyAndIdle` |
| R4 | *seeds*, `sealer.TestIsolatedLeaderSignsNothing` |
| R5 | *seeds*, `replica.TestR5AnswersWaitForTheSeal`, `replica.TestR5ASeqAloneAcknowledgesNothing` |
| R6 | *seeds* (the node's half), `client.TestOutcomes` |
| R7 | *seeds*, `TestRetryAfterACrashIsAppliedOnce`, `TestR7ARetryIsAnsweredAfterEveryReplicaWasRepaired`, `replica.TestR7MissedCutsLeaveIDsUnknown` |
| R8 | *seeds*, `TestOldGenerationIsFenced`, `TestIsolatedBackupSeizesNothing` |
| R9 | `TestCrashAtEachStepOfALogTrim`, `replica.TestR9BatchesGoOnlyWhenTheyCannotBeSealed` |
| R10 | *seeds*, `TestForgedStoreIsRepairedBeforeItAttestsOrLeads`, `TestScrubFindsRotThatNobodyReads` |
| R11 | `TestForgetfulAndLaggingReplicasMoveNothing`, `repair.TestFalseRepliesAreRefused` |
| R12 | `TestRemovedReplicaKeepsItsDataUntilTwoMembersHaveIt`, `ledger.TestMove` |
| R13 | *seeds*, `TestFailedFsyncEndsTheProcessAndAcknowledgesNothing`, `sealer.TestCreatingARegistryIsExplicit` |
| R14 | `sealer.TestForgottenAcknowledgementIsNotCounted`, `sealer.TestColdStartNeedsAllButOneOfFive`, `sealer.TestSealersStopWhenANodeShowsARootTheyLack` |
| R15 | *seeds*, `reads.TestWrongStateIsNeverServed`, `reads.TestWrongTopOpeningIsNeverServed` |
| R16 | *seeds*, `TestWindowOutlastsRestartsAndOlderEpochsAreRefused` |
| R17 | `e2e.TestDishonestNodes`, which builds a node that lies; `replica.TestR17ABackupAttestsOnlyWhatAnHonestPrimaryWouldSend`, `sealer.TestR17OnlyBothBackupsMakeAPrimaryFaulty`, `signing.TestNoChangedBitPasses` |
| R19, R20 | `TestSeedsWithAids`, `TestFalseAidsCostOnlyTime`, `TestABriefFromOneMemberIsNotBelieved`, `TestABriefedBatchIsNotAttested`, `store.TestAidsGiveThePrimarysState`, `store.FuzzExtract` |

## Other seeded runs

`go test ./internal/node/repair -run ForAWhile -seeds 10000` fails each kind of file call under one store, whose disk must still give every kept epoch.
`-run 'SetAsideAtRandom|Sectors'` in the simulation fails reads until nodes set their stores aside.
`go test ./internal/sealer/consensus -seeds 400` runs the sealers' log through old disks, copies and partitions.

## Archives

An archive is plain goroutines on Pebble, so it cannot be a machine of the simulation. To rewrite it as one would have tested another program, and a stand-in that only reports would test nothing of its own.
So real archives run as guests. The whole world lies in a `synctest` bubble, and every 20 ms it moves that clock, waits until the guests rest, and puts their requests on its own network.
A seed runs the usual faults, and cuts off, stops and restarts two archives. Each then gets a new disk as soon as `sealer/leave` allows it, and every epoch must be proven with the model's records.
The first 200 seeds found no bug.
