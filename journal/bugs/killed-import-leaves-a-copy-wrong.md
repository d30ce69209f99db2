# A killed `import` behind `watch --state` left the copy wrong for good
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** It was what remained of [the same fault at Ctrl-C](interrupted-feed-loses-changes.md).

**Cause.** The watch moved its state once a pipe had taken the lines, and a pipe cannot say what its reader has done.

**Fix.** The manual's way to keep a copy is now `watch --into`, which [writes the steps itself](../resending.md#keeping-a-copy) and moves its state only past those that are sealed. The pipe works as before, and still confirms nothing.

A second tester had a killed run's write arrive late, through a load balancer, over the next run's. So a run that finds unfinished steps first waits until the old ids have expired, and a signal lets the writes under way end.
Saving the ids would spare that wait, but a long first load outlasts any that were saved. Conditions would miss a key that is put and deleted again.

**Test.** `TestAKilledCopyLosesNoChange` and `TestACopyPassesNoChangeThatWasRefused`.

**Cost.** Each group of steps waits for the copy's seal before the next is proven. After a kill the copy stands still for 135 s, and then the last group is written again, over anything that others wrote to its keys meanwhile.
