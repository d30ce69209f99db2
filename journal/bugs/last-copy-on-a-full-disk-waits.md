# A last copy on a full disk was not copied
State: fixed
Kind: broken promise
Found by: an independent tester of churn and failed reads

**How it showed.** Two members died as the third's disk filled. The shard got no learner, though six nodes had room.

**Cause.** A full node counted as down. So all holders seemed to have gone down together and none to be back, as in a restart of the whole registry, and three nodes at once were an outage.

**Fix.** That rule now asks whether a holder answers, and not whether it can store.

**Test.** `TestALastCopyOnAFullDiskIsCopiedAtOnce` and `TestACutIsCopiedFromMembersThatCannotStoreIt` in the simulation.
