# Full machines keep their primaries during a fault, while others have time
State: fixed
Kind: broken promise
Found by: a tester (a model), on 24 machines at their limits
Test: `TestAQuarterOfTheNodesAreRelievedIfTheOthersHaveTheTime`, `TestANodeThatIsBehindIsRelievedWhileItsPeersCopy`, `TestANodeThatIsBehindIsRelievedWhileLostShardsAreCopied`

**How it showed.** With two nodes of 24 and the leading sealer off, six nodes were full and had over half of all late batches. Others had a third of their time free. None of the six lost a primary until 25 s after the return.

**Cause.** Four rules withheld the relief.

| Rule | Now |
|---|---|
| If over an eighth of the nodes were behind, none counted, unless the median was under 65% busy | As many count as the others have measured time for, up to 85% busy |
| Every peer of a node that was catching up was excused | That excuses being busy, and not being behind |
| A shard that was being copied kept its primary | It goes to any member that stays |
| Only the preferred member's handicap counted, so a spared node kept the shards that it led for a lost one | Those go to the third member |

No shard goes to a member that is behind itself, unless clients cannot reach its primary.

**Cost.** More primaries move during a fault, and each starts cold. A lost node may come back to fewer shards, until they are evened out. This was shown on the planner and in the simulation, and not on many machines.
All this is now judged by [one measured delay](../one-delay.md), which also says what those machines showed.
