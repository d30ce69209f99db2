# Five minutes after the last root, `watch --until` does not start without `--since`
State: fixed
Kind: hang
Found by: an independent tester of the watch's fixes

**How it showed.** The sealer had been down for five minutes. `watch --until E`, with no state and a sealed E, kept saying `not started: stale root`. With a recent root it starts and ends at E.

**Cause.** `start` (`app/cli/watch.go`) read the latest root to learn whether E is sealed. [The earlier fix](watch-stops-at-a-stale-root.md) mended the same mistake only in the later steps.

**Fix.** If no node gives a latest root, it asks for that of E. A watch that names no sealed epoch still waits, since it starts at the latest. TypeScript has no such option.

**Test.** `TestAWatchStartsAtItsUntilThoughNoRootIsTheLatest`, and a run on real processes.
