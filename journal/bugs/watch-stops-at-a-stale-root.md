# Five minutes after the last root, a watch that names both of its epochs does not move
State: fixed
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** The sealer was stopped. `watch --since 6 --until 7` printed its change at once. Five minutes later the same command repeated `still at epoch 6: stale root` until it was ended,
while `range --epoch` proved both epochs. [The manual](../../docs/faults.md) says that reads then continue if they name an epoch. So a watch [that was away](watch-past-window-needs-a-sealer.md)
catches up only in the first five minutes of an outage, and the command has no way to raise the limit.

**Cause.** `Watcher.NextUpTo` (`client/watch.go`) calls `learnLatest` before its first step, and that reads the latest root under `MaxRootAge`, though it only needs to know that the next epoch exists.
`Watcher.next` in `js/src/watch.ts` read alike.

**Fix.** If no node has a recent root, both watchers take the newest that they were shown. They still look for a recent one first: with no limit on age at all, a first seed could hand out old epochs as slowly as it liked.
The command also asked for the latest root to learn whether `--until` is sealed, and so never ended if that epoch was gone. It now asks for that epoch's root.

**Cost.** None to speed. A step may come with an old root, whose time it shows.

**Test.** `TestAWatchCatchesUpUnderRootsThatAreTooOldToBeTheLatest`, the same in `js/test/watch.test.js`, and `TestAWatchEndsAtAnUntilThatIsGoneThoughNoRootIsTheLatest`. `TestAWatchPrefersARecentRootToAnOldOne` guards the order.
