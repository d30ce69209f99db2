# After a restart, an outgrown node copies the shard that it had stopped following, and takes 2.5 times its --memory
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** One of three nodes had 128 MiB. It stopped following a shard whose page had grown to 12 MiB, and kept to its budget, while the others let the page grow to 59 MiB.
After a restart it had 301 to 323 MiB resident within 15 s. Under a container's limit it would be killed.

**Cause.** A node that starts is not `growing` (`reviewRoom` in `node/room.go`), so it repairs the shard. A repair does not ask whether the result fits: `reviewFit` (`node/fit.go`) weighs a page
only once it is stored. By reading, the same happens without a restart when the shard loses another member, since the node then [catches up to give it a quorum](outgrown-nodes-lose-a-shared-quorum.md).

**Test.** The tester's script, among the known issues. In the control the node is not restarted.
