# A mirror that could not copy its shard was kept, and stood in the way of others
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In the planner's tests. Mirrors that never served stayed for as long as the reads did.

**Cause.** The planner counts a mirror that is copying as capacity, and finds no overrun until all serve. Only learners reported that their copies fail.

**Fix.** Mirrors report it too. One that has done so in more than eight epochs, while the members were well, is dismissed and not chosen for that shard for 15 minutes, so it does not slow the readers with a new grant either.
The next gets twice as long, as a learner does.

**Test.** Mirrors have given way to [caches](../caches.md), which copy nothing. `TestACacheLeavesASourceThatFailsWithinASecond` has one that cannot fetch.
