# Two small nodes passed all their replicas to each other for as long as a pin fitted neither, and were said to have a full disk
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With a pin that only two larger nodes could hold, each of two small nodes in turn got `disk_stuck`, and gave all its shards to the other after `--replace-after`.
`status` could call shards without a quorum that all took writes, and `ready` blamed the disk.

**Cause.** A member that cannot hold a pin [counted as down](small-node-never-copies-a-large-pin.md), for all its shards. It was well again once it had lost the seat, and the planner remembered nothing.

**Fix.** The node stays healthy, and reports only that shard as stalled. The planner (`planner/pins.go`) moves that one replica, and remembers the node as too small for it until the node restarts or the pins up to then have ended.
Such a node gets the shard only to save a replica. `status` and `ready` name the pin, and the message for `disk_stuck` names memory too.

**Test.** `TestASeatRestsWhenAPinFitsNoOtherNode`, and `TestANodeThatCannotHoldAPinSaysSoUntilThatEnds`, which used to expect `disk_stuck`. The tester's script passes.

**Cost.** The seat may pass to each small node once, and once more under each new leading sealer. The move does not wait for `--replace-after`.
