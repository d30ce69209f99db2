# A copy went on past changes that its own registry had lost
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestACopyThatIsRecoveredStopsAndItsAdviceMendsIt`, `TestACopyIsExactOrSaysHowToMendIt`

**How it showed.** After a recovery of the copy, `watch --into` said to run it again. It then ran on, and the copy lacked a put and kept a deleted record.

**Cause.** The state and the bookmark named the copy by its key, which a hand-over keeps, and held none of its epochs.

**Fix.** The bookmark pairs the source's epochs with the copy's. Each run fetches the copy's root, and stops with the last epoch that has stayed. See [the design](../exact-copies.md).
