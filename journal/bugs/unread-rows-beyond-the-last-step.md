# After a start with unread bytes, a repair can leave a copy that goes bad when they come back
State: fixed
Kind: lost data
Found by: reading the code

This is what is left of [an earlier bug](repair-beside-failed-reads.md). It harms one copy, which a peer repairs. The shard is lost only if no peer has it by then.

**How it showed.** In a test of the store. A repair was cut short after it had stored a new record. The next start could not read that file, and the shard was repaired to a later
batch in which the record had been deleted. With the file back, the page did not match its digest.

**Cause.** After such a start, a repair finds the pages with hidden rows by checking the shard's last version. Rows of later batches, which a crash or an abandoned repair leaves, do not show in it.
The copy of a pin that the node had skipped, which it makes once the bytes have been unread for a whole window, went bad in the same way.

**Fix.** No step vouches for rows beyond the last one, so the repair need not know what they are.
- If the start missed a part of the log of rows, a shard's first repair logs a `Retract`. It takes back all of that shard's pending rows beyond its last step, now and at every
  replay. Tables are not touched, so no reader has to look for an older row.
- A table's name now ends with its shard and its newest batch. If an unread one reaches beyond the last step, that shard alone is blind.
- A skipped pin is copied only after folds have outranked the unread rows. The node trusts such a shard once it has served for a window and its stored pins are whole, without waiting for
  4 minutes or for that pin.

**Wrong turn.** The mend of an older pin waited for every later one, in case its step was unread. With the new order the two waited for each other. It now waits only if some steps are unread.

**Not taken.**
- Taking every page for blind: one bad sector would have a node copy all its shards that are behind into pending rows, which it may not fold for minutes.
- A `Void` that ends only the rows after the last step: the older row that then shows may lie in a past or an annex that the reader has not fetched.
- Refusing the pin's copy until the unread files go: they go only once the pins are whole.

**Left.** [A skipped pin beside unread steps](skipped-pin-beside-unread-steps.md) has a fix of its own. The names of tables that 4e21f80 wrote say nothing, so until they are folded only the last version is checked for them.

**Cost.** The log of rows has another kind of record. A shard that is repaired beside an unread log, or that copies a skipped pin beside unread rows, has all its tables folded once. That pin waits for those
folds, and for the shard's other pins to be whole. Writes and reads do no more work.

**Test.** `TestRowsOfARepairThatWasCutShortStayOutOfALaterVersion`, `TestAPastVersionIsNotCopiedBesideRowsThatAStartMissed`, and in the simulation `TestASkippedPinIsCopiedBesideABadSector`.
