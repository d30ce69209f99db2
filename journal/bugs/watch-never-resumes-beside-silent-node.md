# Beside one silent node, a watch of many shards that resumes from before the window takes minutes, or never does
State: open
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** One node of three was paused. Roots went on, and a range over all shards took a second. A watch of all keys then resumed from before the window, which takes a second with all nodes up.
With the default 128 shards and window it printed its first change after 261 s. With 64 shards and `--window 10` it had printed nothing after 330 s: each epoch that it aimed at left the window first.
4e21f80 does the same. [The manual](../../docs/monitoring.md) says that such a watch prints the net difference.

**Cause.** Two holders refuse the older epoch as `outside_window` at once, but `await` (`client/ask.go`) gives up only when the silent third has used the read's 10 s. `comparison.run` (`client/compare.go`)
meets that refusal twice for each shard, in `divide` and in `refresh`, with 16 requests at a time, though the first has shown that the epoch is gone. That is about 1.25 s for each shard on the silent node.
Once those add up to the window, which by this sum is at 240 shards by default, the target is gone too, and `NextUpTo` begins again.

**Test.** The tester's script, among the known issues. In the control no node is paused.
