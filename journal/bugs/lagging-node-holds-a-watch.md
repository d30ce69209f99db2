# While roots have stopped, a node that missed the last one holds up a watch that resumes from before the window
State: open
Kind: hang
Found by: an independent tester of the watch's fixes

**How it showed.** The sealers were down, one node had missed the last root, and another was dead or paused. The third proved every shard at that root to `range`. A watch that resumed from
before the window kept saying `future_epoch`, and did not move in 80 s. [The manual](../../docs/faults.md) says that a watch goes on to the last root.

**Cause.** By the code: asked what has changed, one holder says `outside_window` of the older epoch, and the other `future_epoch` of the newer. `commonFailure` (`client/failures.go`) ranks them
alike, and so takes either. `cannotCompare` (`client/compare.go`) turns to the slower way only for the first, and one shard that gets the second fails the whole step.

**Test.** The tester's script, among the known issues. In the control no node misses the root.
