# With offbeats, a small hold could end though another file was what filled the disk
State: fixed
Kind: lost data
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestNoTroubleOfOneMachineEndsAHold`

**How it showed.** An archive was down, and the registry sealed every offbeat. A node's disk lost 66 KiB in each epoch, while the hold grew by 18. That is under [the third](../size-of-the-hold.md) that would make it the cause.
Yet with 25 KiB left before the reserve, the held epochs were given up. The node was short of disk an epoch later all the same.
It showed in 1 of 20 simulated mixes, with each of three seeds, and in none at commit 8a6c371e. It showed with and without [the fix for bursts](bursts-hide-a-hold-that-fills-a-disk.md).

**Cause.** The hold's size changes once in a beat, but a node reports its free bytes in every epoch. So the gauge started again on one report, and on the next compared a beat's growth with half a beat's loss. A sixth then passed for a third.

**Fix.** The gauge takes every report, but starts again only on one whose `Epochs` differ from the last one's. So growth is compared with at least as many beats of loss.
The first idea was to ignore the other reports. That failed `TestAHoldLeavesADiskHalfOfItsRoom`, whose reports all have the same `Epochs`: the gauge never learned what room had gone.

**Measured.** In 20 other mixes with a growing file, the hold ended in 2 before the fix, and in none after it, with three seeds.
In 16 mixes without such a file, with 200 to 400 KiB of room, it ended in 11 before the fix, in 12 after it, and in all at 8a6c371e. The other four have at most 250 KiB and writes without rest.
Two were traced. The node is short of disk while the hold has at most 38 KiB, before the gauge has seen the 64 KiB go that it asks for. The epochs are then kept, and the node stays short.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
