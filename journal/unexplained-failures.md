# Five failures of tests that nobody had explained

A tester (a model) who wrote none of the code looked for their causes. None lost data or gave a wrong answer.

| Failure | Cause | Change |
|---|---|---|
| `TestArchivesKeepEveryEpochThroughFaultsAndNewDisks` once stood still for seven minutes. It did so again in 2 of 20 runs of ten seeds | An archive's probes waited for each other in a `sync.Once`, while the first asked the sealers. A wait for a mutex stops the simulation's clock, so the answer never came. Real archives were not affected | They wait on a channel |
| `TestSeeds`, seed 1053, at `836391ea` | One of four nodes stayed drained, so the registry had three keepers. One of those was emptied while every sealer was down, and the sealers then [rightly ask the operator](../docs/faults.md#when-the-sealers-do-not-resume). The test's operator counted the drained node, and so kept silent | It counts only the others. With that the seed passes at that commit |
| `TestAnIDIsNotTooOldWhileItsOnlyHolderIsDown`, on 4 seeds of 12 | The last attempt came milliseconds after the ids' only holder was back. The primary rests 0.3 s between recalls, and holds back no write once it has waited 1.5 s, so it answered `recovering` once more | The test waits for one seal. Seeds 1 to 40 pass |
| `TestAStutteringPrimaryLosesItsShards`, now on 1 seed of 16, with 15.3 s against the limit of 15 | Two waits add up. The stuttering node lost its shards after 6.2 s. Their heir stalled under the added work while the budget was spent, and so kept them for about 8 s more | None at first. [A later look](#new-seeds-of-every-seeded-test) found that the heir's stall left no quorum |
| `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` with real processes, when starved | A busy loop on the same core did not bring it back. Random pauses of its processes did, once in 26 runs: the shard had no primary at the write's only attempt, and the refusal was true. That the earlier failure had this cause is a guess | The test repeats a write that ends in another way, and checks that no refused one was sealed |

Our first guess for seed 1053 was that a dropped keeper had not been chosen again. The ledger showed that it was still drained.

## What else was tried

| Trial | Result |
|---|---|
| The nine kinds of seeded run that draw a layout, on 800 new seeds with `-offbeats`; several kinds take only half of those. Eleven other kinds on 100 | Two failed, by [one bug](bugs/appeal-given-up-before-its-last-offer.md) |
| Four of those kinds again after the fix, on about 280 more seeds | `TestSeedsWithMerges` failed on seed 12082, with a step of the clocks of -2.07 s. The only timer that spanned an outage of 23 s ran 9% fast, which the simulation allows. S4 goes by the timers, so the model asked too much there. It now excuses a step that the drift of a sealer's timer predicts |
| `research/record/run.sh` with the seeds 31, 32 and 34 | No violation |
| The same with seed 33, one archive, and the rounds `held,lost,damaged,all` | Two violations of R16. A shard that had lost all three disks came back from the archive without its pinned epochs, and the next round kept that archive down. Nodes copy no pin from an archive, which the manual now says |
| 14 watchers of up to 700 keys and 30 prefixes, which step, catch up, sleep past the window and resume from saved states, amid splits, kills and pauses | All 1,754 steps that were compared with a range gave the same records |
| An only archive without its index, and with an epoch's object deleted, cut short or zeroed | The other shards lost at most that epoch. After an object was cut short, `archives` showed the volume as damaged, but no gap at the epoch that it refused |

## New seeds of every seeded test

Five packages could only run seeds from zero, and most of their tests had run only their first few.

| Failure | Cause | Change |
|---|---|---|
| `TestLateShardsAreAddedAcrossSplitsMergesAndRestarts`, on 6 seeds of 40 | [A bug](bugs/restart-forgets-half-of-a-merged-shard.md), and a fault of the test | Both are mended, and 200 seeds pass |
| `TestNoStormForksTheLog`, in about 1 storm of 90, never with a fork | [A keeper that has never had a mark](look-alikes.md#an-emptied-keeper-beside-old-sealers) looks emptied | The test's operator answers as the manual says, if those nodes truly never showed a mark. Entries must then be applied |
| The same, with a site dead, in 1 storm of 1,300 | A founder took a dead boot's late survey for a member's, so its group could not elect. The other member had no snapshot, and held up every founding for 8 s, as long as the founder ran | It now waits only while that sealer still awaits an election. The stop fell from 13.2 s to 6.7 s |
| `TestASeedReplays`, seed 100040 | A node shuffled its referrals with the runtime's random numbers, and asked for unknown addresses in that order | The order follows from the node and a count |
| `TestAStutteringPrimaryLosesItsShards`, on 2 seeds of 48, with 15.4 and 15.5 s | The model of costs paused the heir for 3 to 4.5 s while the old primary still stuttered. Two members of three stood still, so no choice of a primary could have helped. We had blamed the rule's second wait | None. Without the time in which a second member stands still, those seeds give 9.9 and 12.4 s. But a test that leaves it out no longer notices, on its usual seed, if nodes do not report their stutter. So it stays as it is |
| `TestWideSeeds`, seed 300027 | [A bug](bugs/cache-hides-a-former-holders-epochs.md) | Fixed |
| `TestGrowthOutlastsPowerCuts`, seed 300303 | Two jobs opened a new file together, and the simulated disk made it twice. A real one does not | The simulation makes it once |
| `TestRandomOldDisksGiveNoEpochTwoRoots`, seed 300300 | Its set-up admitted a node while two of four keepers were down | It skips that step then. Seed 300474 had the same cause |

A leader stages cuts only when 512 wait, which no run of the simulation reaches. With that number set to 1, thirteen kinds of seeded run passed 300 seeds each, and `chaos` found no violation in 40 faults of sealers.

## Restores, watches and volunteers on real processes

| Trial | Result |
|---|---|
| Three restores from SeaweedFS, with `init --from` killed at four points, and one log that never had an archive. Eleven watchers in TypeScript and on the command line ran across them, and each step was compared with a model of the writes | No wrong step. Python and TypeScript marked lost receipts, refused lost epochs, and refused the first cluster when it came back |
| The same | After an interrupted restore, the next gave the first epoch of the unstarted log as that of its revocations. It now gives the epoch of the charter that they came from |
| Three restores at once from one bucket, one with copies of the keys | One succeeded, and the others left no machine's folder |
| The same watchers for 18 minutes amid splits, merges, purges, kills and pauses, with a window of 10 s | No wrong step among about 14,000 |
| Catching up on 400 names whose epoch no node had | It took 447 requests, since more names than one request holds went shard by shard. They are now asked for 256 at a time |
| 14 volunteers racing for 5 places while machines with sealers were killed and paused, joins that shared a port or a folder, and killed joins | Each invitation admitted just its number. `--host 0.0.0.0` was admitted, and is now refused |
