# nginx rejects the shipped front's file once the first or second node is taken out
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for a cut-off node behind a front

**How it showed.** [The manual](../../docs/cdn.md#when-a-node-lies) says to take a lying node out. Without the first node's lines nginx did not start: `no servers in upstream "shardroot_attempt_1"`. No release had this.

**Cause.** [The lists for repeated attempts](front-fails-reads-beside-a-cut-off-node.md) each have one server that is no backup, and nginx needs one.

**Fix.** Each also has a server that is marked `down`. Weights in place of backups would send both attempts to the third node for a while after the others had failed.

**Test.** `TestAnyNodeCanBeTakenOutOfNginx`.

**Cost.** Until another node takes its place, the attempt that went to that node goes to the other two in turn. Clients' further rounds cover that.
