# A liar that is the only node in reach can make a watch skip epochs
State: open
Kind: broken promise
Found by: the authors, by reading

**How it shows.** A key is changed in epoch 2 and changed back in epoch 3. The only node in reach calls epoch 2 `outside_window`. The watch goes from 1 to 3 with no change, and only `skipped` tells of it.
[The manual](../../docs/monitoring.md) says that a watch waits while a node that may have the next epoch is away.

**Cause.** No refusal is proven, so a watcher [goes by what the nodes say](../passing-gaps.md). It waits for a silent holder that some refusal names, and the liar names none. No fix has been tried.

**Test.** `TestALiarThatAloneIsInReachMakesNoWatchSkip` is expected to fail. The TypeScript client was not tried.
