# Five minutes after the last root, a watch that names both of its epochs does not move
State: open
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** The sealer was stopped. `watch --since 6 --until 7` printed its change at once. Five minutes later the same command repeated `still at epoch 6: stale root` until it was ended,
while `range --epoch` proved both epochs. [The manual](../../docs/faults.md) says that reads then continue if they name an epoch. So a watch [that was away](watch-past-window-needs-a-sealer.md)
catches up only in the first five minutes of an outage, and the command has no way to raise the limit.

**Cause.** `Watcher.NextUpTo` (`client/watch.go`) calls `learnLatest` before its first step, and that reads the latest root under `MaxRootAge`, though it only needs to know that the next epoch exists.
`Watcher.next` in `js/src/watch.ts` reads alike, which was not run.

**Test.** The tester's script, among the known issues. It waits for five minutes. In the control the sealer stays up.
