# Nodes that had been replaced still counted as an outage, so the next to die were not replaced
State: fixed
Kind: lost data
Found by: an independent tester of churn

**How it showed.** Of 12 nodes, three died one by one, and each was replaced in about 21 s, with `--replace-after 10s`. The three members of one shard then died 45 s apart.
None was replaced, and the shard was lost. Nothing in `status` said why.

**Cause.** A node counted toward an outage while any shard listed it. A replaced member stays listed as leaving for the proof window, and for as long as an earlier epoch is pinned.
In an outage every node waited twelve times as long, also for a shard's last copy.

**Fix.** Only members that a shard lacks now can be [part of an outage](../churn.md#what-is-an-outage), and only they wait longer. A last copy never waits. `status` gives the reason for each wait.

**Test.** `TestReplacedNodesAreNoOutage` and `TestANodeThatDiesDuringAnOutageIsNoPartOfIt`, and the pinned case of `TestAShardOutlivesItsMembersDyingInTurn`.
