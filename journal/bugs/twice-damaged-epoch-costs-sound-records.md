# An epoch that is damaged in an archive's index and in its object costs records that are sound
State: fixed
Kind: lost data
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestArchivesWhoseObjectsAreDamagedTooMendEachOther`, `TestALostTableAndObjectCostNoOtherShard`, `TestAReaderGetsEveryPageFromTwoArchivesWithDamagedLogsAndObjects`

**How it showed.** Each case needs two faults in one epoch of one archive, after that epoch has left the nodes' window. No answer is wrong, and the damaged volume is reported and kept.

| Damage | Result |
|---|---|
| Two archives each have one record's bit flipped, in the index and in the object. The records lie in neighbouring blocks of one page | Neither had mended after 3,464 epochs, though each record is sound on one of them |
| An only archive loses the table of epochs 4 to 6, and a bit of the object of epoch 5 | It refuses epoch 8 of a shard that those epochs did not change |
| Two archives have a bit flipped in the log and in the object, one in epoch 4 and one in epoch 9 | Until they have mended each other, a reader who asks both gets 0 of 24 records |

Before [archives had objects](../buckets.md#the-index-is-disposable), the damage to the index alone gave every sound record in all three cases. That damage alone now costs nothing.

**Cause.** An object that fails its hash is of no use at all, and later objects have only changes. The salvage of an index, and the piecing of a page from two archives' remnants, were deleted when objects came.

**Fix.** [A damaged object gives its sound rows](../buckets.md#what-is-left-of-a-damaged-object), and readers are served from the objects while the index is copied. An object that is missing or cannot be decoded [was a bug of its own](lost-object-and-index-cost-later-epochs.md).
