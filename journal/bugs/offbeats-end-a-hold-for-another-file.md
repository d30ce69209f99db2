# With offbeats, a small hold can end though another file is what fills the disk
State: open
Kind: lost data
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestOffbeatsDoNotEndAHoldBesideAFileThatGrows`

**How it shows.** An archive is down, and the registry seals every offbeat. A node's disk loses 66 KiB in each epoch, while the hold grows by 18. That is under [the third](../size-of-the-hold.md) that would make it the cause.
Yet with 25 KiB left before the reserve, the held epochs are given up. The node is short of disk an epoch later all the same.
It showed in 1 of 20 simulated mixes, with each of three seeds, and in none at commit 8a6c371e. It shows with and without [the fix for bursts](bursts-hide-a-hold-that-fills-a-disk.md).

**Cause.** The hold's size changes once in a beat, but a node reports its free bytes in every epoch. So the gauge starts again on one report, and on the next compares a beat's growth with half a beat's loss. A sixth then passes for a third.

**What a fix needs.** `Judge.Hear` could give the gauge only the reports whose `Epochs` differ from the last one's. With that, all 20 mixes and the 16 of the other bug passed with three seeds.
But `TestAHoldLeavesADiskHalfOfItsRoom` failed, and that was not looked into, so the change was left out.
