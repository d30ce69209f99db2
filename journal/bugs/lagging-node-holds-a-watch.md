# While roots have stopped, a node that missed the last one holds up a watch that resumes from before the window
State: fixed
Kind: hang
Found by: an independent tester of the watch's fixes

**How it showed.** The sealers were down, one node had missed the last root, and another was dead or paused. The third proved every shard at that root to `range`. A watch that resumed from
before the window kept saying `future_epoch`, and did not move in 80 s. [The manual](../../docs/faults.md) says that a watch goes on to the last root.

**Cause.** By the code: asked what has changed, one holder says `outside_window` of the older epoch, and the other `future_epoch` of the newer. `commonFailure` (`client/failures.go`) ranks them
alike, and so takes either. `cannotCompare` (`client/compare.go`) turns to the slower way only for the first, and one shard that gets the second fails the whole step.

**Fix.** For a watch, a node that is behind (`future_epoch`, `stale` or `recovering`) has no more say than a dead one, if the others' refusal has a way around it (`asking.failure`). That holds for the
comparison, and for `outside_window` of the next epoch itself. If all holders are behind, the watch still waits for them. The TypeScript watcher already took the slower way after any such mix of refusals.

Ranking `future_epoch` lower for every read would have let one liar call a new epoch gone, while the honest holders were a moment late.

**Cost.** None to speed.

**Test.** `TestNodesThatAreBehindDoNotHoldUpAWatch`, and the tester's script. `TestAWatchWaitsForHoldersThatAreAllBehind` guards the other side.
