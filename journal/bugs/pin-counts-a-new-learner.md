# `pin` counts a new learner as a copy
State: fixed
Kind: lost data
Found by: an independent tester of the operator's commands

**How it showed.** One node has a shard as of an epoch, and a `drain` has just given the shard a learner. `pin` of that epoch exits with 0, though it promises two copies.
One lost disk then takes the epoch. That showed on ee7c81b in 3 of 3 runs, and in 0 of 2 without the `drain`.

**Cause.** `Uncopied` in `internal/sealer/health/history.go` took any report that named no gap for a copy. A node names none in a shard that it has yet to hear of.

**Fix.** A learner's report without a gap counts only if it is from the shard's last change or later. That came with the fix of [another bug](ready-passes-beside-a-silent-holder.md), before this one was reported.

**Cost.** `pin` waits for a real second copy.

**Test.** `TestAReportFromBeforeANodeWasListedIsNoCopy`. With the fix, the tester's script showed it in 0 of 3 runs.
