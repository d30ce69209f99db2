# A failover gave shards to a node that clients could not reach, and they stayed there
State: fixed
Kind: hang
Found by: an independent tester of the shards

**How it showed.** With one node behind a firewall, another was killed. Some of its shards refused every write for the whole minute.

**Cause.** The choice of a successor ignored what the sealers knew, and the planner relieves only a shard's preferred member, which was the dead node.

**Fix.** One measure of who may lead now serves grants and hand-backs. If an unreachable or faulty node leads while the preferred member cannot take over, another member is preferred.

**Test.** `TestFailoverPassesOverANodeThatClientsCannotReach`, `TestUnreachablePrimaryIsRelievedWhileThePreferredMemberIsDown`. On the real programs all those shards now take writes.

**Cost.** None.
