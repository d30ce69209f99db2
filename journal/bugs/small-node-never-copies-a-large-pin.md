# A pin that is too large for a small member never gets its third copy, and that node is never ready and does not say why
State: fixed
Kind: broken promise
Found by: an independent tester of outgrown nodes

**How it showed.** While a node of 128 MiB was off, its shard grew on two of 1 GiB, an epoch was pinned, and the records were deleted. The node returned and caught up, and a fourth of 1 GiB joined.
Six times `--replace-after` later the pin still lacked a copy, and `ready` still failed with `it has yet to copy shard 1 as of the pinned epoch`. The node had logged no warning, and `disk_stuck` was 0.
[The manual](../../docs/store.md#running-out-of-room) says that a node which cannot copy a shard for its size counts as down, so that the replica moves.

**Cause.** The copy of a pin [is weighed and given up](outgrown-node-repairs-past-memory.md) like a repair. But `copyPin` (`node/pins.go`) takes `errOversized` for an error that will pass: it logs it at
the debug level, and fetches the page again every 16 s. Only `finishAttempt` calls `noteOversized`, so the node is not `unfit`, and the sealers leave the seat with it.

**Fix.** The node warns once, and is `unfit` until it has the copy, the pin ends or the seat has moved (`tooLarge`). It goes on following the shard, and counts toward its quorum.

**Test.** `TestANodeThatCannotHoldAPinSaysSoUntilThatEnds`. In the tester's script the pin gets its three copies.

**Cost.** The node counts as down for all its shards, as it does for a newest cut that it cannot hold.
By reading, a learner takes a seat before it has the pins, so the seat may pass among small nodes, once in each `--replace-after`, until a large one gets it.
It [passed for ever](small-nodes-trade-replicas-over-a-pin.md) if there was none, and the node no longer counts as down.
