# A watcher failed at a gap if a node's statement was a few epochs old
State: fixed
Kind: broken promise
Found by: a run of all the tests on a crowded machine
Test: `TestAWatchPassesAGapThoughTheFirstStatementIsOld`, and "a gap is passed though the statement at hand is many epochs older than the refusal"

**How it showed.** TypeScript's `next` rejected with "epoch 223 has left the window, which starts at 229", where it should have passed the gap. It lost nothing, and could be called again.

**Cause.** A watcher passes only what a statement calls gone. It took any statement that was as new as its last root, and allowed for the refusing node being one epoch ahead of that, but no more.
A front that serves an older statement gives the same error. Starving real nodes did not, so it is not proven that this is what failed that run. A step that outlasts the whole window, 6 s there, ends in that error too.

**Fix.** If the statement still keeps the epoch, the watcher asks for one that is as new as the refusal says its node is. A false claim costs one failed request, and the statement still decides.
The Go client had the same mistake, and has the same fix.

**The test was wrong too.** It relied on a writer to change the key within two epochs of the watch's start. When starved, the writer came later, so the first steps had equal roots and met no gap.
That failed six times in six. The watch now starts one epoch before a change. The watcher must still prove an epoch in less than the 300 ms between two.
