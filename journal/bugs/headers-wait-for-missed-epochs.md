# After an upgrade or a join, a node fetched no old header until it had every epoch of the window
State: fixed
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** The sealers were stopped 5 s after an upgrade. No node gave an old root, and a watch from before the window stuck. After 20 s all was there. The delay grows with the number of nodes.

**Cause.** `KeepPast` paces its requests by one credit, and spent it on the missed epochs first. A request brings one epoch, or 256 headers.

**Fix.** The two take turns to go first, each from the newest on. Headers first would have made a pinned epoch wait for up to 4,096 requests. The pace is as before, so a new node still takes a while to have everything.

**Cost.** Missed epochs come up to half as fast while headers are lacking too.

**Test.** `TestMissedEpochsAndMissedHeadersDoNotWaitForEachOther`. `TestAllNodesTogetherAskForLittleOfThePast` now wants 4 requests in place of 5, since one is for headers, which cost more.
