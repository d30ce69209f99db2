# With the sealers paused, a watch within the window stopped at a split
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes, who saw it once

**How it showed.** Shards split and then moved, twice, and the sealer was paused. `watch --since` printed 900 of 2,400 changes, and repeated `unavailable` at one epoch until it was ended after 90 s.

**Cause.** There were two. Across a split the holders of that time say `not_found`, and a watcher then asks for all pages. Later holders need a sealer for that epoch and say `unavailable`, and
when that was the commoner refusal the Go watcher only tried again. And a node remembered the sealers' silence for one second, and then made its readers wait another six, though a node that forwards waits for three.

**Fix.** After `unavailable` the Go watcher goes the slower way too, as the TypeScript one does. It proves as much, and skips no epoch. After one timeout a reader waits for 0.5 s, until some sealer has answered, however late.

**Test.** `TestAWatchGoesOnWhenNoComparisonIsAvailable` and `TestReadersWaitOnlyBrieflyUntilASilentSealerAnswers`. In the same history the watch printed all 2,400 changes with no retry, in 42 s, and then in 4 s through a front.

**Cost.** A watcher reads a shard's pages under its prefix again when every round of asking has ended in `unavailable`. The first read to need a sealer after their silence is refused if that takes over 0.5 s.
