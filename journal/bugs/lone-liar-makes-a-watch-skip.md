# A liar that is a config's only seed or front can make a watch skip epochs
State: open
Kind: wrong answer
Found by: the authors, by reading

**How it showed.** A key is changed in epoch 2 and changed back in epoch 3. The only node in reach called epoch 2 `outside_window`, or `not_held` for three epochs. The watch went from 1 to 3 with no change, and only `skipped` told of it.

**Cause.** No refusal is proven, so a watcher [goes by what the nodes say](../passing-gaps.md). It waited for a silent holder that some refusal named, and the liar named none.
One node could also choose how far the watch went when the others only lacked the epoch. And a node behind a front passed on one holder's `outside_window` while the other holders were away.

**Fix.** In Go and TypeScript, two of the config's seeds must say that they lack the epoch. A watch goes further than one epoch only if two say `outside_window`.
A node that forwards a read says `outside_window` only if every holder does, and names only the very next epoch.

**What is open.** A config with one seed or a front has no second source that a liar could not have made up, so what it names is still believed. `skipped` tells of it.
[No rule of a client can end that](../passing-gaps.md#one-source) while such a watch must also resume after the window. Never passing a gap on one word was built, and stopped an honest watch for good.
Requiring a second node of any kind was tried. It stopped no liar, and kept a monitor behind a firewall from ever passing a gap.

**Tests.** `TestALiarThatAloneIsInReachMakesNoWatchSkip`, `TestTwoSeedsTakeAWatchOverAGapAndOneCannotWidenIt`, `TestForwardingCallsAnEpochGoneOnlyIfEveryHolderDoes`, and the lone liar's case in `js/test/watch.test.js`.

**Cost.** At a gap, a watch waits while only one of several seeds answers, even if the others were removed for good. No format changed. Speed was not measured.
