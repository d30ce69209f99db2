# A liar that was a config's only seed or front could make a watch skip epochs
State: fixed
Kind: wrong answer
Found by: the authors, by reading
Test: `TestALiarThatAloneIsInReachMakesNoWatchSkip`, `TestAWatchPassesOnlyTheEpochsThatAreGone`, `TestASlowWatchResumesAndStillSkipsOnlyWhatIsGone`, and the lone liar's case in `js/test/watch.test.js`

**How it showed.** A key is changed in epoch 2 and changed back in epoch 3. The only node in reach called epoch 2 `outside_window`, or `not_held` for three epochs. The watch went from 1 to 3 with no change, and only `skipped` told of it.

**Cause.** No refusal is proven, so a watcher went by what the nodes said. A first fix required two of the config's seeds to agree. A config with one seed or a front has no second source that a liar could not have made up, so its word was still taken.

**Fix.** In Go and TypeScript, a watch passes only the epochs that [the sealers' statement](../statements.md) calls gone: those before the window that the archives of its keys lack.
A refusal only makes it fetch that. There is no fallback, so no liar can plead an older format. The votes, the rule of two seeds and the use of `status` are deleted. [The options](../passing-gaps.md) have their own entry.

**Cost.** An epoch that all its holders have lost now holds a watch up until it leaves the window, which is five minutes, where it took three epochs.
A liar that is the only source can still keep silent until an epoch is truly gone. Then `skipped` is true.
