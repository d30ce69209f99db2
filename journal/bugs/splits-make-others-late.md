# While all shards split, up to 12% of another publisher's writes were late
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestBusyNodesSpreadTheirSplitsOverTheGrowth`

**How it showed.** Five one-core nodes grew from 4 to 16 million records at 20,000 a second. All shards split, and the nodes went from 51 to 85% busy.

**Cause.** Each node began two splits in every beat, however busy it was. So all the splits of a doubling came in a fifth of its time.

**Fix.** A busy node [splits only a few records for each write that it takes](../splits.md#splits-on-busy-nodes). Shards that are hot, appended to or too large do not wait.
