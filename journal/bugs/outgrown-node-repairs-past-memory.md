# After a restart, an outgrown node copies the shard that it had stopped following, and takes 2.5 times its --memory
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** One of three nodes had 128 MiB. It stopped following a shard whose page had grown to 12 MiB, and kept to its budget, while the others let the page grow to 59 MiB.
After a restart it had 301 to 323 MiB resident within 15 s. Under a container's limit it would be killed.

**Cause.** A node that starts is not `growing` (`reviewRoom` in `node/room.go`), so it repairs the shard. A repair does not ask whether the result fits: `reviewFit` (`node/fit.go`) weighs a page
only once it is stored. The same could happen without a restart when the shard loses another member, since the node then [catches up to give it a quorum](outgrown-nodes-lose-a-shared-quorum.md).

**Fix.** A repair, or the copy of a pin, weighs the version as it comes: its page list first, and then any page that takes several replies (`node/headroom.go`). It is given up if the node's shards would pass
their limit by half. The node then leaves that shard, counts as stuck so that its replicas move, and looks again every 16 s. That holds even if the shard has no quorum without it.
A shard with [two members that are about as small](small-successor-copies-past-memory.md) is copied in any case, since such nodes pass their limits together, and must be able to mend each other.

**Options.** To go by the weights in pulses would delay every repair by a pulse. A source that has just started does not know the sizes of its pages.

**Test.** `TestANodeRepairsNoShardThatItsMemoryCannotHold` and `TestALargePageIsWeighedAsItComes`. In the tester's script the node now peaks at 130 MiB. One that was away during the growth, or lost its disk, peaked at 117.

**Cost.** Each look may fetch a page up to the size that would fit, about an eighth of the budget. While one of its two large members is down, such a shard takes no deletes: 4 of 16 in a run with two small nodes among five.
