# Two archives that were left out kept an upgraded registry down
State: fixed
Kind: hang
Found by: a tester (a model)
Test: `TestASealerConvertsOnlyAfterAFullStop`

**How it showed.** All three machines were stopped and started with the new program, while two archives ran on with 3a833e14. No sealer converted its data, so nothing was read or written, and no message named the archives.

**Cause.** `stoppedForUpgrade` weighs the peers that run an earlier release against the nodes that run this one. It left archives out of the second number, but counted them in the first.

**Fix.** Archives count in neither.
