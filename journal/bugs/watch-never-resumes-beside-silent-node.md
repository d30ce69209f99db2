# Beside one silent node, a watch of many shards that resumes from before the window takes minutes, or never does
State: fixed
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** One node of three was paused. Roots went on, and a range over all shards took a second. A watch of all keys then resumed from before the window, which takes a second with all nodes up.
With the default 128 shards and window it printed its first change after 261 s. With 64 shards and `--window 10` it had printed nothing after 330 s: each epoch that it aimed at left the window first.
4e21f80 does the same. [The manual](../../docs/monitoring.md) says that such a watch prints the net difference.

**Cause.** Two holders refuse the older epoch as `outside_window` at once, but `await` (`client/ask.go`) gives up only when the silent third has used the read's 10 s. `comparison.run` (`client/compare.go`)
meets that refusal twice for each shard, in `divide` and in `refresh`, with 16 requests at a time, though the first has shown that the epoch is gone. That is about 1.25 s for each shard on the silent node.
Once those add up to the window, which by this sum is at 240 shards by default, the target is gone too, and `NextUpTo` begins again.

**Fix.** The two questions that compare epochs are only a shortcut: after a refusal the watcher reads the pages again, which proves as much. So they end as soon as every node has refused or is *away*, with no further
round (`client/shortcut.go`). A node is away once a request to it has failed without a reply, or it has been silent for 3 s, until it answers something or a minute has passed. That also covers a dead node, which cost six rounds
for each refusal. The TypeScript client, which waited 10 s at each shard too, leaves out a node whose last request got no answer. The script now prints the change after 16 s.

Ending every read at the first `outside_window` would let one liar make a watch skip an epoch, so the read of the next epoch itself still waits its 10 s, once. Remembering only that the older epoch is gone would
have left the wait after splits, and the first 10 s inside the target's window.

**Cost.** If the only node that could compare is back but has not been heard from, a watcher reads that shard's pages under its prefix again. It does so too after one round of `not_held` or `unavailable`, in place of six.

**Test.** `TestAWatchDoesNotWaitAtEachShardForANodeThatIsAway`, `TestRefusalsDoNotMakeAWatchSkipAnEpochThatASilentNodeHas`, and the same in `js/test/watch.test.js`.
