# One flipped bit in the footer of an old table made the upgrade drop the node's whole store
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools

**How it showed.** With one such bit on each of three nodes, none of 6,000 records was left. v0.1.0 lost none.

**Cause.** A table that cannot be opened fails every seek within its bounds, and [the scan skipped each](upgrade-deletes-unread-store.md).

**Fix.** Nothing is skipped now. So that one bit does not stop a node either, `Check` undoes it, as v0.1.0 did. Pebble's own reader is the judge: the last
read before it fails is the bad block, whose CRC locates the bit. The footer has no checksum, so each of its 424 bits is tried. A table is replaced only
when every block then passes. That needs none of the old code that parsed tables.

**Test.** `TestAFlippedBitInAnOldTableCostsNothing` flips every bit of a table's end, and one in 487 elsewhere, and requires every value of every version. It replaces
a test that required only that the conversion end. The first case now proves all 6,000 records.

**Cost.** A damaged table is held in memory while it is mended.
