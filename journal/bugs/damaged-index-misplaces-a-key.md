# An archive whose index had lost a split said that a record was absent
State: fixed
Kind: wrong answer
Found by: damaging an archive's index and one object, on real processes
Test: `TestAnIndexThatLostASplitGivesNoKeyToItsFormerShard`

**How it showed.** One flipped run of bytes in the index's log cost it epochs 25 to 63, in which a shard had split. The archive served those from its objects meanwhile.
After one read in the lower half of that shard, it answered every key of the upper half at that epoch with `"present":false`. The proof did not verify, so the clients refused it, but promise 4 says that no such answer is served.
It also said that the new shard did not exist.

**Cause.** An index gives the last table of shards that it has at or before an epoch, so it named the old shard for the key. That is safe only because the shard's cut is then checked against the root.
But checked cuts are cached by volume, epoch and number, and the objects had already put the true, narrower cut there.

**Fix.** A cut is used only if its range is the one by which it was chosen. Otherwise the objects are asked, as they now are when a damaged index knows no such shard.
