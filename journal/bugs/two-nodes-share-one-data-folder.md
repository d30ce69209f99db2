# Two nodes ran on one `data/`, acknowledged writes, and lost them at the next clean restart
State: fixed
Kind: lost data
Found by: an independent tester of the operator's procedures
Test: `TestAnEmptyDataFolderIsLockedByOneProcess`, `TestTwoNodesDoNotShareAnEmptyVolume`, `TestADataFolderServesOnlyItsOwner`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** Both nodes of each machine had `data/` linked to one volume. After a restart, up to all 6,000 acknowledged records were unprovable.

**Cause.** Only the process's own folder was locked. The two nodes numbered their files alike and replaced each other's.

**Fix.** `data/` is [locked and labelled](swapped-volumes-erase-shards.md). The second process exits, and names the owner.

**Tests.** `TestAnEmptyDataFolderIsClaimedByOneProcess`, and on real processes `TestTwoNodesDoNotShareAnEmptyVolume` and `TestADataFolderServesOnlyItsOwner`.
The tester's script expected `status` to count three nodes after the refusal, but a new registry with half
of its nodes seals nothing, so `status` cannot answer. Its replacement asks each node's `/livez`, then gives the refused ones folders of their own, and also
requires the four rounds of writes and restarts.

**Cost.** None.
