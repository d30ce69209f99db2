# Five minutes of failed reads destroyed the intact rows of a pinned epoch, and of the proof window
State: fixed
Kind: lost data
Found by: reading the code
Test: `TestAPinOutlastsReadsThatFailForLong`, `TestAPinIsCopiedAroundBadSectors`, `TestACompactionThatWaitsForAReadBoundsThePendingRows`, `TestUnreadHistoryGoesOnlyOnceItIsReadOrSetAside`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** In the simulator, with reads of one node's tables that failed from its start or from later on, and peers that did not supply the pin. When the reads came back, the node could no longer prove it.

**Cause.** After 4 minutes a fold left out whatever the newest cut did not need. That rule was older than [the copying of pins](../pins.md), when nothing could replace history.

**Fix.** Time no longer decides. A fold that has met a failed read checks every kept version without that block, and waits if one needs it. It has a pin copied again, and the window passes by
itself. After a start that could not read everything, a shard is folded only once its pins have been read whole, and it has served for a window. Pins can now be copied meanwhile, the
latest first, once the window has passed the start: a copy must know the next version that is needed, and an unread step could hide that.

**Wrong guess.** That a node which waits for a pin can simply take no batches until it has it. It then makes no repair either, and the pin's copy may need one first. So it refuses batches for
that reason only while all its shards serve.

**Test.** `TestAPinOutlastsReadsThatFailForLong`, `TestAPinIsCopiedAroundBadSectors`, `TestACompactionThatWaitsForThePastBoundsThePendingRows`, and `TestUnreadHistoryGoesOnlyOnceItIsReplacedOrNotNeeded`,
which replaces a test that required the loss.

**Cost.** A bad sector holds folds up for a window, where it did for 4 minutes, and until `unpin` if no peer has a pin that needs it. If its pending rows outgrow their memory meanwhile, the node takes no batches.
