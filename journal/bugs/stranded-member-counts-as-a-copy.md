# A member that reached the sealers but no peer was never replaced
State: fixed
Kind: lost data
Found by: an independent tester of churn and failed reads

**How it showed.** In the simulation one member was cut off from the other nodes for a minute, with five nodes to spare. The other two members then died, and every write of that minute was lost.

**Cause.** The planner took a member that is up for one that is mending its own copy, for any length of time.

**Fix.** Nodes report [for how long their copying has failed](../churn.md#what-an-independent-tester-found), and such a member gets a learner as one that is down does.

**Test.** `TestAShardOutlivesTwoDeathsBesideAMemberThatReachesNoPeer` and `TestAMemberThatReachesNoPeerIsReplaced` in the simulation.
