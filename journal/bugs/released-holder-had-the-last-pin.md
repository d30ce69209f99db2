# A former holder was released, and deleted the last copy of a pinned epoch
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** In the simulation. A node was replaced while it was off, its shard stood still, and an epoch was pinned. The shard was written to, and its members lost the pin with their disks.
When the node came back it had the pin's only copy, and was released before anyone had copied that. It happened to a disk that was found again, and to a holder that was still leaving.

**Cause.** `Sealer.release` took a holder to have only the epochs up to its departure, and a found disk to have none. But its last cut is the shard's at every epoch until the next write.

**Fix.** A release now passes the test of `remove --force` (`Tracker.KeepingIn`): others have two copies of each pin that the holder may have, and one of each such epoch of the window.
A node that was removed is released without it, since it cannot return.

**Test.** `TestAFormerHolderStaysUntilItsPinHasBeenCopied`.

**Cost.** A former holder that is down stays listed while a pin of its shard has under two copies, and so do those that left after it. `unpin` ends that.
