# A sealer ended a hold that took next to none of its disk
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestASealerKeepsAHoldWhoseTablesAreSmall`

**How it showed.** An only archive had been down for four minutes. Another file left one sealer 36 MiB for 10 s. It gave up 121 epochs, which freed 4.9 MiB.

**Cause.** It took each held epoch to cost as much as its whole ledger. But most tables have only the shards that changed, and none has the nodes or the revocations.

**Fix.** Each sealer adds up the files that only the hold keeps, and [the leader decides](../who-ends-the-hold.md).

**Cost.** During a hold, one small message an epoch from each sealer.
