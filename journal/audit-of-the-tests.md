# Which changed fault tests were eased

A fault test may be replaced only by one as strict. After the redesigns that followed commit 8a6c371e, a reviewer who wrote none of them read every change to an existing test, to the simulation and to the list of sabotages.
Where a limit, a load or a timing had changed, the reviewer put the old one back and ran it. The reviewer was a model, so the verdicts are model-labelled.

## Eased

| Test | What had changed | With the old form |
|---|---|---|
| Three tests of damaged archives | They required less, or damaged less | They fail: [a bug, since fixed](bugs/twice-damaged-epoch-costs-sound-records.md) |
| The tests of a lost manifest or table | Their volumes now had objects, which those of a release do not have at first | One flipped bit in a manifest cost all ten epochs. This is fixed |
| `TestTheHoldEndsOnlyForRoomThatItHasTaken` | A shorter pause between bursts | One case failed. [That bug is fixed](bugs/bursts-hide-a-hold-that-fills-a-disk.md), and the test is restored |
| `TestAFullLinkCarriesFewMultiproofs` | A link of 7 KiB a second, which is more plainly full than one of 8 | It fails: [an open bug](bugs/narrow-link-carries-unused-multiproofs.md) |
| `TestWrongTopOpeningIsNeverServed` | It waited a minute before the read that must succeed | It passes, and is restored |
| `TestSpillsSaveCompactionsAndAStartNeedsNone` | It bounded the memory only of a start without hint files | It passes, and now has both starts |
| `TestH7AShardThatIsTooSlowForOneEpochSealsBothKinds` | It lost the delay of 1.2 s | It passes, and is restored |
| The tests of [kept writes that queue](bugs/kept-writes-spend-patience-in-a-queue.md) | The one that replaced them sends one kept write in each beat | A new one sends 300 at once. It fails at 8a6c371e, and passes now |

## Eased without being edited

A registry whose beats are a second apart or less now has no interim seals. Three seeds in four draw such beats, and so do most scenarios and nearly all tests of real processes.
They used to get interim seals after every failover, and every real registry has them. `TestOffbeatSeeds` now runs those seeds with beats of 2 s as well. The tests of real processes still mostly lack offbeats.
Four of those, with kills, power cuts and lost replicas, passed once with beats of 1.1 s. The two tests named `TestNewGenerationsForOverloadedPrimaries…` count seals with beats of 1 s, and so can no longer find too many.

## Sound

| Change | Why |
|---|---|
| Five tests went from beats of 1 s to 2 s, with the same bounds in beats | With 1 s three of them fail: a plain write beside a burst takes 1.9 beats, one beside a slow split 1.6, and a split three epochs. Only a hidden flag for tests gives such beats |
| Two of the tests' functions send sooner after a seal | The tests count epochs from a write that makes its round, and the round now comes earlier |
| `TestAppealsFromABacklogMoveNoShard` has slower links | With the old ones no appeal lands, so it showed nothing |
| `TestAnEarlyReleaseThatGivesRoomSparesTheHold` measures the disk anew | With the old figure the release is never called for. It must still come, and the hold must still go on |
| A light node may send three reports an epoch, from 1.5. A node that was never a keeper stores its root less often. Silence on a stream shows only after a message | Each is the stated cost of a design, and no promise rests on the old bound |
| Tests of mirrors, of paced readers, of early rounds and of the clients' turns are deleted | Their mechanisms are gone |

## Bugs that were marked as fixed

The tests of [the restored keeper](bugs/restored-keeper-gives-a-lease.md), of [the revived key](bugs/backfill-revives-a-key-past-its-overflow.md) and of [the third case of a copy's gap](bugs/copy-goes-on-past-a-gap.md) fail at 8a6c371e and pass now.
That of [the crowded write port](bugs/crowded-write-port-cuts-writes.md) was expected to fail there, and passes with the same load and limits.

## The scenarios with offbeats

Nearly the whole simulation was run once with beats of 2 s in place of 1 s. Of 448 tests 15 failed, and none on a wrong answer. Most of those mix counts of epochs with counts of beats, or outlast an id's two minutes. Not all were traced.
One showed [a bug of the hold](bugs/offbeats-end-a-hold-for-another-file.md), which is fixed. Another is a lead: in `TestKeptWritesStarveNoSplit`, where a batch then takes 5 s to reach the backups, some kept writes were refused as `overloaded` in the last of their six attempts.

## After 100e523a

Another reviewer read the changes to existing tests from that commit to 4a81694c. It was a model too, so these verdicts are model-labelled. No seed, vector or recorded check was removed.

| Test | What had changed | Verdict |
|---|---|---|
| `TestAnIDIsNotTooOldWhileItsOnlyHolderIsDown` | It waited a seal before its last attempt | Eased. The old form passes with its own seed, and with two seeds of six gets `recovering`, which is allowed. It now tries at once again, and waits only after that answer |
| `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` | A write that ends otherwise than expected is followed by another | Eased in time, since a first write need not succeed. It is stricter in what it is for: every member is given the kept write, and every refused key must be absent. Left so |
| `TestANodeKeepsToItsDiskAndStopsNoWrite` | It takes the least of three walks of the folder | Eased for an excess of a few milliseconds, which one walk cannot tell from a file that was counted twice. The budget and the load are the same. Left so |
| The recorded check of R16 | A violation was answered with a limit in the manual | That is a weaker promise, and became [a bug](bugs/rescued-shard-lacks-its-pins.md) |
| The simulated operator | It also answers when all but three nodes are drained | Sound. Drained nodes are no keepers, so that is a registry of three |
| `TestAnUncheckedBackupTriesEachBatchOnItsOwnPages` | It holds only while the other backup is away | The rule R10 itself was narrowed. Its sabotage is still caught, and a new test loses the primary's disk beside undiscovered damage |
| Reads beside transactions, in `TestKnownOneLoadMakesNoOtherLate` | Deleted | It could not fail. But [its bug](bugs/transactions-make-reads-late.md) is now called fixed with no known cause and no test |
| `TestReadsBeyondTheirShareAreRefusedUnreadWithATimeToComeBack` | A stopped clock replaced a spinning goroutine | Sound. Its requests and bounds are the same, and its sabotage is still caught |
| The tests of lies to watchers | Their proxies refuse `/v1/watch` | Sound. They attack the old path as before, and the new one has lies of its own |
| `TestANearlyFullLinkCarriesFewMultiproofs`, and that of an object cut short | They were expected to fail | Stricter |
| The scheduler's shares, lag and timer, the clients' rests, the count of first caches, and the budgets of terms | Their figures follow changed designs | Sound. None tests a fault, and no promise rests on an old figure |

The reviewer also read some of the new code for lost data and wrong answers.

| Code | Finding |
|---|---|
| The archive's pieces and bridge | No way was found to delete a volume that has what its copy lacks. But [a purged value could outlive its purge](bugs/damaged-volume-keeps-purged-values.md) in two ways, of which one is fixed |
| Staged cuts, and the ledger's forks | Nothing. A check that a fork leaves its origin's bytes as they were held through the sealers' tests and the seeded simulations |
| A commitment from a state diff | Nothing. Such a batch, and all after it, are attested only once they are sealed or computed again |
| The second level of the cache of certificates | Nothing. Its key is the hash of the whole signer, and expiry and revocation are judged elsewhere |
| Epochs that are logged late, the budget of disk, and changed addresses | No loss and no wrong answer, by reading alone. After a crash without sealers a light backup may serve an epoch that is a beat older than its last. What is written to a reopened file, as to a spill or a tile of past cuts, counts against the budget only from the next measurement, and is never refused |

## After fef60b8b

A third reviewer, also a model that wrote none of the changes, read every change to an existing test and to the list of sabotages since that commit. Its verdicts are model-labelled.

Six tests had been made easier, or deleted, when they failed or their bug was closed. Each old requirement now has a test again, and an open bug.

| Test | What had changed | With the old form |
|---|---|---|
| `TestNoStormForksTheLog` | Its operator also answers for keepers that never had a mark. The check for forks is the same | 4 storms in 900 wait for the operator where the manual needs none: [an open bug](bugs/unmarked-keeper-needs-the-operator.md) |
| The simulation's check of S4 | It excuses a step that a sealer's drift predicts | One fast timer of three lists a false step: [an open bug](bugs/fast-timer-lists-a-false-step.md) |
| `TestTheFirstPlainWritesDelayNoOtherTransaction` | It has 64 slots for 16, but judges the slowest transaction | One seed of 200 fails, and 198 by the new measure: [an open bug](bugs/few-slots-slow-other-transactions.md) |
| `TestT10TransactionsLandWhileFsyncsTakeUnderASecond` | It lost its fsyncs of 1.2 and 1.5 s, and the manual its claim of them | It fails, so [the bug](bugs/slow-disks-starve-transactions.md) is open again |
| The test of thousands of replicas in the least budget | It could only report, and was deleted | It is back, can fail, and passes. But nothing was mended for sealers, so [the bug](bugs/overload-passes-the-least-budget.md) is open again |
| The tests of `GetMany`'s timeout | They allowed each proof a new timeout, and so did the manual | The old test passes. A recorded run then failed, and [the rest of the bug](bugs/many-keys-outlast-the-read-timeout.md) is fixed. A large call still gets more time than the last release promised |

The others are sound, or are the stated cost of a design.

| Change | Verdict |
|---|---|
| A plain write beside a burst may take two gaps between seals, from one and a half beats | Sound. With beats of 1 s and no burst at all, 16 of 120 writes broke the old limit. With beats of 2 s the new one is stricter |
| A node that is 70 to 90% full may answer in 2.3 to 3 s, from 2.1 s and twice the notice's delay | Eased by design, for a higher peak. It tests no fault, and is still within the promised 3 s |
| The first reads of new caches follow a flood of the primary | Sound. Nothing else gives a shard caches, the limit is the same, and all sixteen are judged |
| Reads no longer go to the primary while the caches are cold, and an overrun goes by time | Sound. The tests follow changed designs |
| Late shards reuse a number only once the archive has passed its merge; a random history admits a node only while keepers can record it; the simulated disk creates a file once | Sound. Each set-up did what the ledger, the keepers or a real disk cannot. No check changed |
| The bucket's test waits for the trouble that it names, and the tests of rescued pins, purges, held attempts and parts in step are no longer expected to fail | Stricter |
| Two archives with damaged objects wait until they are mended, in place of 300 epochs | Sound. A test's own patience bounds it, and both must still prove the epoch |
| A false unit no longer voids its list unless it is subtracted | Sound. `TestT6NoFalseUnitIsSubtracted` compares every outcome's terms |
| The tests of loads that could only report are deleted | They could not fail. Each open bug among them has a test that shows it every time, but none of those has real processes |
| Limits of memory are given as accounts, and a registry is asked for 324 numbers | The same requirements, by new names |
| Tests that failed on a starved machine: of a front's rate, of mirrors' shares, of a shard without a quorum, and of pins after splits | Sound. That of the front leaves out each read's first three refusals, and allows a sixth as many of the others. That of mirrors may read for longer, and wants a tenth from each |

## The clients, after 17d23150

None was eased.

| Change | Verdict |
|---|---|
| A range's delete meets a site that refuses writes, and a record that only a write reveals | Sound, and the second is stricter. A site that is cut off does refuse writes |
| Versions are listed with `WithVersions`, piped transactions have their last line, and a gap names the epoch at which its feed began | Sound. The same counts are checked, and an old config must now fail too |
| The old cluster of a recovery is started twice | Stricter: informed clients and its archive must each stop it. The read of an informed client may now meet stopped nodes, so testdata/faults/losses.json holds that refusal |
| Two tests of appeals, one of many refusals and TypeScript's losses run on a clock that counts turns of the event loop | Their limits and assertions are the same. See below |

Those four went by real time, and failed on a starved machine. An appeal gives a backup 1 s for its handshake, and counts it as silent after 1.5 s. With the process paused for 0.8 s in every 0.82 s, both tests of appeals failed, since no backup was reached in time. On the new clock they pass under the same pauses, and still fail if an appeal extends its deadline.
The other two have a statement that is fresh for only 10 s. Two cases of the losses then waited for ever for a write that was never sent, which also kept their process alive.

## The tests of recovery, after 17d23150

A tester, a model that wrote none of these changes, read them. Its verdicts are model-labelled.

| Change | Verdict |
|---|---|
| A watcher may step through idle epochs up to the base | Sound. Those are now backed up, and the step across the hand-over is judged as before |
| The old cluster is started twice, once for informed clients and once for its archive | Stricter. Each must stop all three sealers |
| The drills accept the one warning of an archive that was behind, with the `--epoch` that it names | Sound. That refusal is new, the base is the same as before, and three tests still need a script to pass without the flag |
| Those three run without merges, and the test of a second restore waits for the backup before its power cut | A lighter workload, for that same new refusal. The three are new, and no check changed. The other drills keep their merges |
| Two of three sealers must stop at a branch just after a start, from three | Eased after a failure, in a new test. The third has no ledger to judge by, cannot seal alone, and is told again if it finds a group |

## The tests of the hold and of buckets, after 17d23150

A reviewer, also a model that wrote none of the changes, read these. Its verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The simulator's tests that a node's disk, quota or memory ends a hold are replaced | Sound. They demanded a loss. Every fault that was not to end a hold still may not, and full nodes must now refuse puts, prove the held epochs, and resume. No test has a quota that the hold has used up |
| A former holder with the last copy of held epochs keeps its shard | Stricter |
| The real processes' test of full nodes has three of them, from one of five | Sound, and it checks more. Five full nodes behaved too, in runs by hand |
| The tests of a sealer that is short of room now need a majority of such | They follow the design, but nothing was left to show what becomes of one. It stayed down: [a bug, since fixed](bugs/hold-leaves-a-sealer-full.md) |
| The unit tests of the forecast and of a store's past are deleted | Sound. Their code is gone, and the count of the edits' memory keeps its test and its limits |
| A bucket's listings get three bad pages, from one | Stricter |

## The tests of archives, after 17d23150

A tester, a model that wrote none of these changes, read them, and ran the first two in their old forms. Its verdicts are model-labelled.

| Change | Verdict |
|---|---|
| While a bucket alters every read, `TestARealBucketsFaultsCostOnlyTime` also accepts a report of nothing backed up | Sound. The old form fails three runs of four, with just that report. No recovery could read that bucket, so it is true. The report still may not advance, the other faults are judged as before, and every epoch must come back afterwards |
| 90 idle epochs may take 180 puts, from 5 | Eased by design, since each epoch is now stored at once. They take 102 or 103. It tests no fault, and each epoch must now be backed up before the next |
| The test of a lost object first deletes the spare charter | Sound. It restores the old set-up, in which the lost charter was the only one |
| The test's world answers for the root log, and numbers archives by all that have joined | Sound. No check or limit changed |
| A node that starts without a sealer may name an archive, where the test of an archive's outage wanted `unavailable` | The tester made this change itself, since nodes now [store that list](bugs/no-client-finds-the-archive-without-sealers.md). The old form failed every run. The node still may not say that the epoch is gone, but the list can be a minute old, and here names an archive that was just removed |
| The tests of buckets compare versions too, and wait for the new words about a folder | Stricter, and sound |

## The tests of overload, and the second fixes of copies and volunteers

A tester, a model that wrote none of these changes, read them. Its verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The gate's tests follow a renamed field. The other tests of overload are new | Sound |
| The planner's new tests also give the hot shard its reads for a whole epoch | Follows the design, and a further test demands that a mere burst brings no caches |
| Two tests of appeals and one of refusals run on a clock of turns | Sound. The assertions and limits are the same |
| The cases of losses run on that clock, one at a time | Their 120 s had become a limit for each wait. It holds for the whole case again |
| The marks' model follows `dropLost`, and an old volunteer has run once | Sound. The checks are the same |

## The tests of shedding and of the smaller fixes, after 17d23150

A reviewer, also a model that wrote none of the changes, read these. Its verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The test that a few nodes cannot have transactions shed now allows it at those nodes | Sound. The old form demanded the bug. It has the same load, and judges every other node for four seals, where the old form judged one seal. A few liars can now have parts shed at their own shards, where they could refuse them anyway |
| The test of a light publisher is no longer expected to fail, and the crowd's helpers are rewritten | Stricter. The limits of the leader's calls are the same, and the turns now go through their encoding |
| The known failure of a sealer's least budget counts two past epochs, from four | Sound. The other two now give way, which has its own test, and this one still shows the bug |
| The filler of messages, the fake node's count of a message's writes, and the sealers' world | Only helpers changed |
| The model of the store also compares a backfill's totals | Stricter. It seldom copies versions in order, so `TestPastVersionsInOrderAreWhole` was added. That passed 3,100 seeds, and fails with 10 of its 40 if a page's digest alone is trusted |

## A node without sealers names an archive

A second reader, a model, checked the change to `TestAnArchivesOutageLeavesAGapOnlyBeyondTheHold`. The test wanted 503 from a node that could not know the archives, and nodes now store their list. It also takes a referral that names an archive, and still fails if the node calls the epoch gone. That is as strict.

## The seeded test of backups

It was widened in four ways after it had failed, and the bugs had been put back before that. A reviewer, a model that wrote none of it, ran both forms. Its verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The bucket's client has 1 s of silence, from 0.2 s | Eased, since its pauses grow in proportion. Seed 107 found a deletion that ignores the other ranges in 7 of 21 runs with 0.2 s, and in none of 33 with 1 s. But seed 115 found a run without a replacement only with 1 s. Two seeds in three have 0.2 s again, and that split was chosen so that both find their bug |
| A short retention is raised again | Eased, since no backup had to catch up while every epoch expired. It is also stricter, since the due epochs are checked again afterwards. Odd seeds have the old form again, and even ones the new |
| An archive may lack its last eight epochs, and name no trouble | Eased further than its cause, which was other archives' runs of the same keys. It now holds only beside such runs, or those of a removed archive |
| The wait is three minutes, from one | Longer, and left so. It only turns a hang into a failure, and no promise rests on it. Forty seeds passed with one minute and 0.2 s, at loads over 100. The five that ran out of time were not run again, so their cause is not known |

Seven bugs were put back again. The counts are of runs that failed, with the silence that the seed has now.

| Rule | The bug | The named seed | Seeds 100 to 107, which CI runs | A test without seeds that fails |
|---|---|---|---|---|
| 1 | An empty reply passes for a listing | 139: 0 of 1 | Caught in 2 of 3 runs | Not tried |
| 2 | A report looks only at the archive's own keys | 139: 1 of 1 | Caught | Not tried |
| 2 | A first upload passes as finished | 126: 1 of 9 | Missed | `TestAFirstUploadIsUnfinishedUntilThePastIsThere` |
| 3 | A segment goes without its parts | 120: 1 of 1 | Missed | `TestANewBucketGetsThePartsThatWentToTheOld` |
| 4 | A run needs no replacement | 115: 2 of 5 | Missed | `TestExpiryReachesTheObjectsOnlyBehindAWholeSnapshot` |
| 4 | A deletion ignores the other ranges | 107: 8 of 22 | As that seed | `TestARunStaysWhileAnotherRangeIsStuckInIt` |
| 4 | A deletion ignores the due epochs | 136: 1 of 1 | Missed | Not tried |

The fourth column was mostly run before the restoring. So CI's eight seeds are a weak guard of rules 3 and 4, and a named seed often needs several runs. Those rules rest on the tests without seeds.

| Other changes | Verdict, by reading |
|---|---|
| The test of a first upload waits until its first volume is closed, and a damaged object's temporary file lies outside the tidied folder | Sound. Only the set-up changed |
| The tests of appeals, of many refusals and of TypeScript's losses count turns of the event loop | Sound. Their assertions are the same. The losses' two minutes now bound only their waits for a condition, so a call that never returns fails only at the runner's ten minutes |
| The model of a watch follows `dropLost`, and the test of cut input has three more rows | The same bounds, and stricter |

## TypeScript's cases of writes

"One shard's proof seals a transaction" ended `refused timed_out` once on a crowded machine. The 28 cases ran at once in one process, on the real clock, so a starved process missed the client's own limits. With pauses of 1.3 to 1.9 s, that case failed in one run of three.
They now run in turn on the clock of turns, with the same assertions, and passed three such runs.

## The cheaper archive

No test of `internal/archivist` or `internal/sys/bucket` lost a line, beyond a field that the tests' archives gained. Two guards of `scripts/sabotage.sh` follow code that moved, and break the same checks as before. That is by reading.

## Stalling caches, and the gate's refusals

| Change | Verdict |
|---|---|
| Reads stay with their own cache while most are late, and no longer while all are new | Sound. The rule itself changed, and both its sides are checked, at the start and long after |
| A first round has four caches | Sound. It still has no member, and the last two must be spared after refusals |
| A cache that has stopped at the start may cost 0.4 s, from 1 s | Stricter |
| A cache that stays may lie from two places before its mark to seven after, from five on each side | As strict. The window is ten places wide, from eleven |
| Slow holders keep 16 caches | Sound. It is still an exact count, of the new rule |
| The shard whose readers must not excuse a slow node has fewer pages | Sound. Without that it gets no cache, so the test would show nothing. We ran it so, and the node was relieved too |
| Reads beside a slow primary must pass, and a harder case is the known failure | Stricter |
| The gate's floods ignore waits in their first second | Eased, since nothing bounded those. The limit of 0.1 s holds for them again, and the test passes. That four floods now expect refusals is the new rule |
| The known failure of reads that wait in the client was replaced | It is back, since [the fix was undone](bugs/burst-of-reads-is-shed.md). The two tests of that fix went with it |

## The rushed start and the one delay

| Change | Verdict |
|---|---|
| `TestLargeShardsLeaveOnlyANodeThatStaysSlow` allowed two primaries to stay, and had four slow epochs in five | Eased without need. It has its three old cases and its old assertion again, with a delay of 1.1 s in place of the bit. With 1.5 s, two slow epochs now move all of a node's large shards, which is the new policy |
| `TestKnownALostMachineMakesNoWriteLateBesideABusyOne` has slow copies | Sound. The bug stays open, and the test has the same limit under a harder fault. The plain test beside it is new. Nothing judges the first 6 s of instant copies any more, where the old form was expected to fail |
| The manual's "a large node takes writes first" after a power cut | Weaker under load, since no write is taken for up to 40 s. [That is a recorded cost](rushed-start.md#what-it-costs), and no fix. It also [hits light loads](bugs/light-load-waits-for-the-rush.md) |
| A check hashes several pages together | `TestWrongRowsAreFound` fails if only a group's first or last page is compared, or if the last group is left out |

## Transactions and kept history, since d1e90294

| Change | Verdict, by reading |
|---|---|
| The known test of 10,000 transactions is a plain one with 12,500 | Stricter. It asks only whether the book sheds, so it cannot show that a leader has time for them |
| The tests of shedding pass in their limit of 20,480 parts | The same limit and loads as before |
| "Unchecked" has room for one report, and had room for two offers | The same case, in the new unit |
| False units are decoded, spoiled and encoded, in the book's tests and the simulation | As strict, with one more case |
| The rounds' tests take a `Turn` for a flag, and `BenchmarkChoice` is gone | Their assertions are the same, and the benchmark had none |

## The tests that followed the testers' fixes of the speed work

| Change | Verdict |
|---|---|
| Both tests of T11's room now need a second late seal | As strict. Each also asserts that a lone late seal sheds nothing |
| The TypeScript watcher over a gap starts an epoch earlier | Stricter, since it now always meets its gap |
| Two TypeScript tests of deadlines count turns in place of real time | Their bodies and assertions are unchanged |
| The two tests of the shedding client are gone | Their rule is gone, and the expected failure that they had replaced is back |
