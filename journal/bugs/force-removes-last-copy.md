# `remove --force` took a drained node that had the only copy of a shard's latest records
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools

**How it showed.** A node was drained, the shard's three new members lost their disks, and the removal of the drained node was accepted.

**Cause.** The guard looked only at the shards of which the node was a member.

**Fix.** [It looks at every shard that the node holds](force-remove-then-one-disk-loses-write.md).

**Test.** `TestANodeThatIsLeavingIsNeededWhileTheMembersLackTheCut`. On the real programs the removal is now refused.

**Cost.** None beyond that of the guard.
