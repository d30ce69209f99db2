# After a node's clock stepped back, it asked no sealer until the clock had caught up
State: fixed
Kind: broken promise
Found by: seed 901289 of `TestSeedsWithAids`

**How it showed.** The one node with an old epoch refused it after all faults had ended, saying that no sealer had answered.

**Cause.** The read path timed its pauses and caches by the time of day, and the node's clock had gone back eleven minutes. We first blamed the pause of a second after a timeout, and ending that early changed nothing.
A real process is spared, since Go compares its own times by a monotonic reading.

**Fix.** The read path gets the node's monotonic clock. With that one line, the seed passes unchanged on bcc03b26.

**Test.** `TestReadsGoOnAfterANodesClockStepsBack`.

**Cost.** None.
