# Two members that have each lost a rewritten page do not mend each other once the old rows are freed
State: open
Kind: lost data
Found by: the authors, by reading

**How it shows.** One member stops with the last writes to two pages only in its WAL. Another stores them, and runs on for longer than the window. Each then loses a block of a different one of those pages, and the third loses its disk.
The shard stays `recovering`, though the two disks together have every record.

**Cause.** [Pages are not replayed one by one](../mending.md#what-it-cannot-do). The member that is behind needs the old form of its lost page, which the other has freed, before it can make the page that the other needs. No fix has been tried.

**Test.** `TestMembersMendEachOtherAfterOldRowsAreFreed` is expected to fail. Its control, without the later writes, mends.
