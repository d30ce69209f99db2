# Two small members of a shard copy a pin that larger nodes made, and take two to three times their --memory
State: fixed
Kind: broken promise
Found by: an independent tester of the fixes for outgrown nodes

**How it showed.** A shard grew on three nodes of 2 GiB, an epoch was pinned, and the records were deleted. Two nodes of 128 MiB joined, and two of the large ones were drained.
Both small nodes then copied the pin, and had 261 to 285 MiB resident, or 385 to 391 with half as many keys again. Each may first have warned that the pin `does not fit this node's memory budget, and is not copied`.
[The manual](../../docs/sizing.md) says that `--memory` covers all that a node has resident. Under a container's limit two members of every shard that they share would be killed.

**Cause.** `copyPin` (`node/pins.go`) takes its claim from `newClaim` (`node/headroom.go`), which [weighs nothing once two members are small](small-successor-copies-past-memory.md) (`stoppedInTime`).
That speaks for the shard's newest cut, but not for a pin from before they were members. A learner takes its seat before it has the pins, so the second small node gets in, and from then on neither weighs the pin.

**Fix.** A pin is always weighed (`claim.fitsPinned`). With two small members it may add as much as one such node can hold, whatever else the node has: a pin that they made
themselves passes that, and must keep its copies. To weigh it against the memory that is left was rejected for that reason. A node that refuses a pin [says so for that shard alone](small-nodes-trade-replicas-over-a-pin.md).

**Test.** `TestANodeThatCannotHoldAPinSaysSoUntilThatEnds`, case "two", and `TestSmallNodesCopyAPinThatTheyMadeThemselves` for what must still be copied. In the tester's script the small nodes peak at 153 MiB, against 282 before.

**Cost.** The drained nodes keep their copies until the pin ends or larger nodes join. By reading, a small node that is full already can still pass its limit by such a pin's size while it copies that.
