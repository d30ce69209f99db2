# `shardroot_cluster_nodes_down` counted every removed node, for ever
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** After a `drain` and a `remove` it was 1, while `status` said 3 of 3.

**Cause.** The leader listed removed nodes as down, and only `status` left them out.

**Fix.** The leader leaves them out.

**Test.** `TestARemovedNodeIsNotDown`. On the real programs it is now 0.

**Cost.** None.
