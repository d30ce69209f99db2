# The override elected a survivor that was behind, when the one with everything answered a little later
State: fixed
Kind: hang
Found by: an independent tester of sealers

**How it showed.** Three emptied sealers of five, with `--trust-disk`, elected one that was behind while the other survivor was 150 ms away. The sealers then stopped for good.

**Cause.** Two answers admitted an overridden sealer, and it voted at once. The other emptied ones supplied them.

**Fix.** Such a sealer is admitted like any other, so that it can follow a leader. It votes only once every sealer that is not [named as lost](override-steps-stop-the-nodes.md) has answered, and only for the furthest log.

**Test.** `TestEmptiedSealersWaitForTheLongestLog`. In the rerun roots resumed, with the write.

**Cost.** It waits for a sealer that is down until that is named.
