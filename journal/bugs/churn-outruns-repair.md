# Nodes that came and went lost shards for good, though a copy takes seconds
State: fixed
Kind: lost data
Found by: an independent tester of churn

**How it showed.** With the default settings, 60 nodes, and 2.5% of them dying and 2.5% leaving each minute, two runs of 15 minutes lost 10 and 36 of 1,024 shards.

**Cause.** Nothing was copied until a node had been down for `--replace-after`, however few copies its shards had left. Each new leading sealer began that wait again.
And the dead soon [counted as an outage](replaced-nodes-count-as-outage.md), which made it an hour.

**Fix.** [Repair goes by each shard's risk](../churn.md), and the ledger keeps the time.

**Test.** `TestAShardOutlivesItsMembersDyingInTurn`, `TestALastCopyGetsItsQuorumBackInSeconds` and `TestShardsSurviveRandomChurn` in the simulation, and `planner/repair_test.go`.
On the real programs the same run loses no shard, and refuses 16 of 180,139 writes.

**Cost.** A node that is away for over half a minute has its shards copied, also if it then returns.
