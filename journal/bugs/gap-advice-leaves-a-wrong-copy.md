# A pipe that was restarted as the import advised kept a deleted record
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestTheRunThatFillsAGapMayNotPassOverEpochs`, `TestACopyIsExactOrSaysHowToMendIt`

**How it showed.** A put landed after its pipe was killed, and the source deleted that key. The advised run, with `--since` and `--catch-up`, never named it.

**Cause.** The bookmark said what the copy had, and not what else it might have. A net difference fits only a copy that is exactly at its first epoch.

**Fix.** The reader remembers each gap, and the run that fills it may not pass over any epoch of it. The other advice, to start anew, did not say to empty the copy. It does now, and that run checks it. See [the design](../exact-copies.md).
