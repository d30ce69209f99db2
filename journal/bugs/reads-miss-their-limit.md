# Over 1% of reads take more than 25 ms, on cores that are not full
State: open
Kind: broken promise
Found by: runs on many machines, and a comparison with 3a833e14
Test: `TestKnownAFewSlowReadsHoldUpNoOther`

**How it shows.** No run on many machines has kept the limit on reads over all its load machines. On one machine, five of six rounds of the crowd shape still miss it, and the first of six dense ones.

**Causes.** [A late notice](late-notice-stalls-reads.md) and [a crowd's hedges](crowd-hedges-fill-the-cores.md) are fixed. Of what is left, much is outside the servers:
[time that hosts take from the load machines](../late-reads.md#where-the-17-came-from), and [the load generator's own collections](../stray-reads.md#twelve-rounds), which stall all its thousand clients at once.

One part is the Go client's. It has as few as three requests on their way to a node, and halves that window when replies are slow. So while a disk stalls, reads that the node has in memory wait behind those that it does not.
That queue was three quarters of the late reads' time in the dense rounds. The test shows this part.

**What is left.** The window keeps a shard that turns hot from swamping its holders, so it was not widened. The reads that need the stalled disk would be late in any case.
The crowd has yet to be run from several processes, on a host that takes nothing.
