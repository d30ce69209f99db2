# After a power cut, a node that had led few shards took all that it held
State: fixed
Kind: broken promise
Found by: a developer (a model), in the metrics of 24 dense nodes
Test: `TestANodeThatLeadsNothingIsStartingForAsLongAsItsPeers`

**How it showed.** The planner had left a slow node three primaries. It led 35 shards 25 s after a power cut, and still 16 a minute later.

**Cause.** A backup leaves a shard to its preferred member for 16 s after it has checked the last shard that it is to lead itself. A node with few of those thus lost patience first, and it is slow nodes that have few.

**Fix.** That time begins when the node's [rush](../rushed-start.md) ends, which takes about as long for every node.
