# After a start with unread bytes, a repair can leave a copy that goes bad when they come back
State: open
Kind: lost data
Found by: reading the code

This is what is left of [an earlier bug](repair-beside-failed-reads.md). It harms one copy, which a peer repairs. The shard is lost only if no peer has it by then.

**How it showed.** In a test of the store. A repair was cut short after it had stored a new record. The next start could not read that file, and the shard was repaired to a later
batch in which the record had been deleted. With the file back, the page did not match its digest.

**Cause.** After such a start, a repair finds the pages with hidden rows by checking the shard's last version. Rows of later batches, which a crash or an abandoned repair leaves, do not show in it.
By the code, the same holds for the copy of a pin that the node had skipped, which it makes once the bytes have been unread for a whole window.

**Tried on paper.**
- Taking every page for blind: one bad sector would have a node copy all its shards that are behind into pending rows, which it may not fold for minutes.
- A `Void` that ends only the rows after the last step: the older row that then shows may lie in a past or an annex that the reader has not fetched.
- Refusing the pin's copy: the unread files go only once the pins are whole, so the node would wait for ever.

**Test.** `TestRowsOfARepairThatWasCutShortStayOutOfALaterVersion`.
