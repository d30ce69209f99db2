# A repair that filled the disk took the room that the store needs to empty its log
State: fixed
Kind: hang
Found by: reading the code

**How it showed.** In a test of the store. One shard had scattered pending rows, and the repair of another ran until the disk was full. Every fold then failed for lack of room.

**Cause.** Each table grows by its pending rows before the log can go, and the store reserves room for that. A node stops taking batches before it touches the reserve. But it looked only before
it began a repair, which then went on until there was room for one fold.

**Fix.** Rows from a peer are refused unless they leave the whole reserve.

**Test.** `TestARepairThatFillsTheDiskLeavesTheRoomToFreeGarbage`.

**Cost.** A repair stops that much sooner. The node was full by then in either case.
