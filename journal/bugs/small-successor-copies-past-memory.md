# A small node that takes an outgrown node's place copies the shard that does not fit, and takes 2.3 times its --memory
State: open
Kind: broken promise
Found by: an independent tester of outgrown nodes

**How it showed.** Two nodes of 2 GiB let a shard grow, and a third of 128 MiB left it. A fourth of 128 MiB joined, and was given that seat after `--replace-after`.
It had 207 to 302 MiB resident in three runs. Under a container's limit it would be killed. `status` then showed the shard as healthy.

**Cause.** [A copy is weighed](outgrown-node-repairs-past-memory.md) only if no member is about as small as the node (`newClaim` in `node/headroom.go`), on the ground that the shard then stopped growing
in time. But one small member does not stop a shard, whose other two take the puts. And the member that a learner replaces counts, though it is replaced because the shard is too large for it.

**Test.** The tester's script, among the known issues. In the control the third node has 256 MiB, and the fourth gives the copy up.
