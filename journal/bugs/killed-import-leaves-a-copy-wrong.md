# A killed `import` behind `watch --state` left the copy wrong for good
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** It was what remained of [the same fault at Ctrl-C](interrupted-feed-loses-changes.md).

**Cause.** The watch moved its state once a pipe had taken the lines, and a pipe cannot say what its reader has done.

**Fix.** `import` [confirms each step](../resending.md#confirming-a-pipes-steps) in a file beside the state once it is sealed, and the watch moves its state only past those.
The first fix only added `watch --into`, which [writes the steps itself](../resending.md#keeping-a-copy), and left the pipe as it was.

A second tester had a killed run's write arrive late, through a load balancer, over the next run's. So a run that finds unfinished steps first waits until the old writes can no longer be applied, and a signal lets the writes under way end.
Saving the ids would spare that wait, but a long first load outlasts any that were saved. Conditions would miss a key that is put and deleted again.

**Where no confirmation comes back.** An `import` on another machine, or in another container, cannot reach the file, and a filter may hold the start line back for over a second.
The watch then passes steps as for any reader. At first that had only a warning, and a kill still left the copy wrong while later runs exited with 0. So did the second of two imports behind `tee`.
Now `import` keeps [a bookmark](../resending.md#a-bookmark-where-nothing-comes-back), stops at a run that begins after changes which it lacks, and names the epoch from which to watch again.

**Test.** `TestARemoteImportStopsAtAGapAndSaysHowToFillIt`, `TestAReaderStopsAtARunThatBeginsAfterChangesWhichItLacks`, `TestAKilledPipeLosesNoChange`, `TestAPipePassesNoChangeThatWasRefused`, `TestAPipeRepeatsWhatItsReaderMayHaveLost`, `TestAKilledCopyLosesNoChange` and `TestACopyPassesNoChangeThatWasRefused`.

**Cost.** After a kill the copy stands still for about a minute, and then the unconfirmed steps are written again, over anything that others wrote to their keys meanwhile.
With `--into`, each group of steps waits for the copy's seal before the next is proven. A watch whose pipe has another reader pauses once, for a second, after its first changes.
