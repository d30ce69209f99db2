# Under overload, reads are late and then fail, in place of being refused at once
State: open
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestKnownASmallExcessOfReadsFailsAtOnce`

**How it shows.** At three times the peak, most reads are late by seconds. On three nodes with 128 shards a fifth then failed, while a third more writes were sealed than at the peak.

**Cause.** A node refuses a read that would wait there for over 0.1 s. But the Go client has only a few requests on their way to a node, and keeps the rest in a queue that the node cannot see. Only their timeout bounds that.

**What is left.** The client could fail a read whose queue is older than its limit. That would also fail the backlog of each short stall, which is now served, so it was not tried. [The journal](../overload-with-reads.md) has the runs.
