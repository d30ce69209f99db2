# After one stall in a save, `watch --state` prints nothing for ten times as long
State: fixed
Kind: hang
Found by: an independent tester of the watch's fixes

**How it showed.** A watch of a few keys was paused while it saved its state, as by Ctrl-Z. It ran again and proved each epoch, but printed no change and no warning.
One `fsync` that took 4 s did the same, and a sealed write was printed 44 s late. [The manual](../../docs/monitoring.md) says that a watch prints each epoch's changes. None was lost.

**Cause.** `save` (`app/cli/watch.go`) sets the next save to `saveCost` times the wall time of the last, without a bound, and `follow` prints steps only after a save. That is meant to
keep a large state from falling behind, but it holds as well for a watch that has caught up and is idle. By the code, ten minutes of a hung disk silence it for a hundred, while the steps gather in memory.

**Fix.** A save is put off only while the watcher knows of a later epoch (`Watcher.Behind`). So it prints all that it has before it asks for a newer root.

A cap on the pause would have let a state that takes long to save fall behind. Taking the quicker of the last two saves would not have helped on a disk that stays slow.

**Cost.** A watch whose save takes over a tenth of an epoch now saves each time that it has caught up, and so writes more to its disk.

**Test.** `TestAWatchPrintsAllItHasBeforeItWaitsForARoot`, and the tester's script.
