# A small node that takes an outgrown node's place copies the shard that does not fit, and takes 2.3 times its --memory
State: fixed
Kind: broken promise
Found by: an independent tester of outgrown nodes

**How it showed.** Two nodes of 2 GiB let a shard grow, and a third of 128 MiB left it. A fourth of 128 MiB joined, and was given that seat after `--replace-after`.
It had 207 to 302 MiB resident in three runs. Under a container's limit it would be killed. `status` then showed the shard as healthy.

**Cause.** [A copy is weighed](outgrown-node-repairs-past-memory.md) only if no member is about as small as the node (`newClaim` in `node/headroom.go`), on the ground that the shard then stopped growing
in time. But one small member does not stop a shard, whose other two take the puts. And the member that a learner replaces counts, though it is replaced because the shard is too large for it.

**Fix.** A copy goes unweighed only if two members are about as small, of which the node may be one (`stoppedInTime`). Nothing changes for a member.
The test showed a second fault: a peer that had nothing of the shard made the attempt count as early, which hid that it was too large, so the node tried again every 300 ms. Size now comes first.

**Test.** `TestASmallLearnerCopiesNoShardThatASmallMemberHasLeft`, which fails without either change. In the tester's script the node peaks at 116 MiB.

**Cost.** A learner or mirror that has heard from only one small member weighs its copy, and gives it up if its shards would pass their limit by half.
