# A watch whose state was put back from a backup left a wrong copy
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestAStateThatIsPutBackStepsThroughWhatItsCopyHas`, `TestACopyIsExactOrSaysHowToMendIt`

**How it showed.** The copy had changes that the source had since undone. With the older state and `--catch-up`, the watch found no change and exited with 0.

**Cause.** Only a bookmark behind the state was a reason to stop, and `--into` kept none.

**Fix.** Every copy keeps a bookmark, which notes a step before its first write. One that is ahead of the state makes the run step through those epochs, or stop if they are gone. See [the design](../exact-copies.md).
