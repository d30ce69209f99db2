# Nodes that were all at their limit of peers never gave a shard to a new node
State: fixed
Kind: broken promise
Found by: the planner's model

**How it showed.** An earlier planner had stopped that way after a flood. Forty floods and twenty cycles of draining and growing did not repeat it. But with 27 nodes that all shared
shards with each other, which rescues can bring about, 81 new nodes got nothing in 200 epochs. It was not run on the real programs.

**Cause.** Any move to a stranger makes a new peer for two members, and the limit had no exception but for rescues.

**Fix.** If the limit has prevented every move for 15 epochs, and some node has under half the mean or over twice, it rises by four, until the nodes are even. That case now ends at
1.16 times the mean, with at most 28 peers.

The model's growth case with records of 4,096 bytes, which had failed unexplained, is no bug. Copies are limited by bytes, so it takes 276 epochs where the test allows 200, and ends even.

**Test.** `TestNodesAtTheirLimitOfPeersStillShedToNewOnes`.

**Cost.** A few more peers for some nodes.
