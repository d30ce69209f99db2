# After a power cut, a Go client of a large registry reported writes minutes late, or never caught up
State: fixed
Kind: broken promise
Found by: the runs of the full size and of 10,200 nodes

**How it showed.** Writes that were sealed around the cut were reported up to 420 s later. With 8,192 streams, 87% of all writes stayed late for as long as the load lasted. No outcome was wrong.

**Cause and fix.** Inquiries went shard by shard and piled up, and streams queued for one turn behind the writer's lock. [The journal](../full-recovery.md#inquiries) has both.

**Tests.** `TestWhatOneNodeLeavesOpenIsAskedOfTheNextTogether` and `TestNoStreamWaitsWhileAnothersAnswersAreSettled`.
