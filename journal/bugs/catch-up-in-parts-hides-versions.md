# A step in parts left versions out, and said that nothing was hidden
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestStatesAndConfigsFromBeforeKeepHistoryHideNothing`

**How it showed.** A kept key was swapped and swapped back. `CatchUpInParts`, without `CheckHistory`, passed nothing on, and `NetOnly` was false.

**Cause.** That call drops the versions, and `NetOnly` asked only whether the keys had a history.

**Fix.** `NetOnly` is true whenever such a call passes over an epoch. Passing the versions on was rejected, since callers would take them for changes.
