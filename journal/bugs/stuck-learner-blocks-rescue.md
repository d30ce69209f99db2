# A dead node's replica was not made anew if the node first chosen for it could not copy
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** The chosen node reached the sealers and no other node. The shard still had two copies after 90 s, with two other nodes free.

**Cause.** A learner that was up was dismissed only after 15 minutes, and would then have been chosen again.

**Fix.** A learner reports the shards for which it has no source, or has just failed. After eight such epochs it is dismissed, if another node could take its place, and is passed over for
that shard for 15 minutes. The next gets twice as long, since the fault may be the members'. A time limit alone would dismiss healthy learners that wait their turn.

**Test.** `TestRescuePassesOverANodeThatCannotCopy`. On the real programs the replica is now made anew after 46 s.

**Cost.** One more list in a node's report.
