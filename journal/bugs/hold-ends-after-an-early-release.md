# The hold ended just after an early release had given the room
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestAnEarlyReleaseThatGivesRoomSparesTheHold`, `TestNoTroubleOfOneMachineEndsAHold`

**How it showed.** The only archive was down, and two of a node's eight shards had moved away. Another file then made that node short of disk. The leader released it from the two shards, which ended its shortage.
Two seconds later the leader ended the hold all the same, and the archive lost 23 epochs for good. With the fix, the same run on real processes left no gap.

**Cause.** The leader judged the next seal by the node's report from before the release. That still said that the disk was short, and now nothing gentler was left to try.
Every test had one shard, so its node held nothing afterwards and was passed over.

**Fix.** The leader passes over a report that counts a shard from which the node has since been released. The node sends no figures while it deletes a shard, since that room has yet to show in them.
Without that second part, a deletion on a slow disk still ended the hold.

**Cost.** If the release is not enough, the hold ends about two epochs after the deletion. A node whose deletions keep failing ends no hold.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
