# Five failures of tests that nobody had explained

A tester (a model) who wrote none of the code looked for their causes. None lost data or gave a wrong answer.

| Failure | Cause | Change |
|---|---|---|
| `TestArchivesKeepEveryEpochThroughFaultsAndNewDisks` once stood still for seven minutes. It did so again in 2 of 20 runs of ten seeds | An archive's probes waited for each other in a `sync.Once`, while the first asked the sealers. A wait for a mutex stops the simulation's clock, so the answer never came. Real archives were not affected | They wait on a channel |
| `TestSeeds`, seed 1053, at `836391ea` | One of four nodes stayed drained, so the registry had three keepers. One of those was emptied while every sealer was down, and the sealers then [rightly ask the operator](../docs/faults.md#when-the-sealers-do-not-resume). The test's operator counted the drained node, and so kept silent | It counts only the others. With that the seed passes at that commit |
| `TestAnIDIsNotTooOldWhileItsOnlyHolderIsDown`, on 4 seeds of 12 | The last attempt came milliseconds after the ids' only holder was back. The primary rests 0.3 s between recalls, and holds back no write once it has waited 1.5 s, so it answered `recovering` once more | The test waits for one seal. Seeds 1 to 40 pass |
| `TestAStutteringPrimaryLosesItsShards`, now on 1 seed of 16, with 15.3 s against the limit of 15 | Two waits add up. The stuttering node lost its shards after 6.2 s. Their heir stalled under the added work while the budget was spent, and so kept them for about 8 s more | None. Both are [the rule](../docs/failover.md#the-rule), and the limit allows only for one |
| `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` with real processes, when starved | A busy loop on the same core did not bring it back. Random pauses of its processes did, once in 26 runs: the shard had no primary at the write's only attempt, and the refusal was true. That the earlier failure had this cause is a guess | The test repeats a write that ends in another way, and checks that no refused one was sealed |

Our first guess for seed 1053 was that a dropped keeper had not been chosen again. The ledger showed that it was still drained.
