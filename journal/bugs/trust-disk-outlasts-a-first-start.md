# After a first start with `--trust-disk` has waited for a sealer, no start without the flag gives a root
State: fixed
Kind: hang
Found by: an independent tester of the core

**How it showed.** Four sealers of five have their first start with `--trust-disk`, and wait for the fifth. They are stopped, and all five are started with no flag.
No disk was harmed, but the four log `must_catch_up=true`, and none led in 40 s. That was so in three runs of three, and in none of three on ee7c81b. Nothing was lost.

**Cause.** Since [a trusted founding log waits](trust-disk-passes-over-a-founding-log.md), `adopt` (`sealer/consensus/reading.go`) sets `facts.Learner` for it, and that is stored.
So is the vote that `admit` spends. Without the flag, `admit` ends a founding log's state as a learner only if it has no vote.

**Fix.** The flag, learners and stored votes went with the coming of [keepers](../keepers.md). A start that waits changes no disk.

**Test.** `TestAFirstStartOutlastsEmptiedLogsAndAnEarlyStop`.
