# A node that caches many shards searches the states of all for each page
State: fixed
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestNoSearchForAPageGoesThroughTheStatesOfOtherShards`

**How it showed.** Under overload, two searches took 27% of the nodes' profile on 24 machines, and 16% on one, all on the loop.

**Cause.** The cache had one list of states. Each miss searched all of it, and each page that came had every cached shard search it for each of its strips. So the work grew with the square of the shards.

**Fix.** Each cached shard lists the states that have pages among its keys, and pages that come concern only the shards that they lie in.
