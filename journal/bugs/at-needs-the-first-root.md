# `--at` failed if the first root was lost
State: fixed
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestASearchByTimeDoesWithoutAnOldRoot`

**How it showed.** By reading, and then in the test.

**Cause.** Every search read epoch 1, even with the sealers' list in hand.

**Fix.** It halves the epoch until a root is early enough. It still needs the roots on its way, and those beside each step back.

**Cost.** None is known.
