# A watch skipped epochs for good while their archive or their holders were away
State: fixed
Kind: wrong answer
Found by: models that tested the archives and the clients

**How it showed.** A key was swapped and swapped back. A watch that was behind the window missed both while the archive was down for 15 s. So did one that could not reach a shard's three holders, in Go and in TypeScript.
And after any gap that no archive ended, or while no sealer answered, a watch went on at the latest epoch, past provable ones.

**Cause.** `not_held` from a node that only refers to others counted as "no node holds it" when those others were silent. The watcher learned where to go on from `status`, which needs a sealer and does not give the window.

**Fix.** Refusals count only once every node that they name has refused too. A node that refers to a silent one votes against `outside_window` (`asking/gone.go`, `lacked` in `js/src/landings.ts`).
`outside_window` names the next epoch that may be provable, and the watcher goes on there. An archive that lacks a shard asks the others before it refers to them, so a shard that all lack is `outside_window`. See [the design](../passing-gaps.md).

**Test.** `TestAWatchWaitsForAHolderThatIsAway`, `TestAWatchPassesOnlyTheEpochsThatAreGone`, their twins in `js/test/watch.test.js`, and `TestAShardThatEveryArchiveLacksIsGone`.

**Cost.** A watch waits for a dead archive until an operator removes it. One that resumes from before the window takes each of the window's epochs; not measured. The HTTP refusal has a new field, which older clients ignore.
