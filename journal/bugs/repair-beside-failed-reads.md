# A repair beside reads that failed left a copy that went bad once the disk was well
State: fixed
Kind: lost data
Found by: the simulation

**How it showed.** A node could not open its tables for a second, and was repaired from batch 8 to 11 meanwhile. It then attested batch 12. When the disk
recovered, a page no longer matched its digest. The other node that had attested the cut lost its disk, and the shard never came back. On real processes, a node that
was repaired past some deletes while one table gave `EIO` had the same damage, and the shard was lost with the other two disks.

**Cause.** A repair stores how its version differs from the rows that it can see. It cannot delete a record in bytes that it cannot read, nor outrank a hidden row that
has a different value. Folds rightly kept those bytes for the proof window, so when they came back, their rows showed in the new version and every later one.
That was known, and left to a second repair, which needs a peer.

**Fix.** A page that may have hidden rows is *blind*. The repair stores all its records anew, checks that those alone give its digest, and then logs a `rows.Void`:
in this range and batch, whatever has no row of that batch is deleted. Readers turn it into deletions, and folds store those. A page is blind if
- a read of it left rows out, or
- the start could not read some rows, and the page is wrong in the shard's last version, or that version is not known.

The copy of a pin that the node had skipped made the same mistake. It now fails while such a read does. Its rows stay, so a fold can go on without the block, and the next try succeeds.

**Not taken.**
- Refusing such a repair, or not attesting on top of it: a bad sector would keep the replica out for good, or for a window.
- Starting the shard afresh: that drops the window and the pins, perhaps their last copy.
- Searching for the stale rows once the digest fails: pages merge and folds mix the rows, so there is no exact rule.
- A `Void` for a pin: later versions rest on older rows, and a fold may merge the pin's rows into an older pin's before the `Void` is logged.

[Two narrow cases](unread-rows-beyond-the-last-step.md) after a start with unread bytes have a fix of their own.

**Cost.** The log of rows has a new kind of record. A repair copies the whole of a blind page, and after a start with unread rows it reads the shard once more.
Each read of a page tests an empty list.

**Test.** `TestWhatARepairCouldNotReadStaysOutOfItsVersion`, `TestAPastVersionIsNotCopiedBesideRowsThatMayComeBack`, and the seeded `TestCallsThatFailForAWhileLoseNothing`,
in which 18 of 200 seeds failed before. In the simulation, `TestANodeThatIsRepairedWhileItsReadsFailKeepsAWholeCopy`. Its other scenarios of failed calls had no deletes,
and a second repair hid the damage, so every seed now also loads the unharmed stores without a peer. Fewer than one seed in 1,200 reaches this bug even so.
