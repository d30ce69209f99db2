# Two members that had each lost a rewritten page did not mend each other once the old rows were freed
State: fixed
Kind: lost data
Found by: the authors, by reading

**How it showed.** One member stopped with the last writes to two pages only in its WAL. Another stored them, and ran on for longer than the window. Each then lost a block of a different one of those pages, and the third lost its disk.
The shard stayed `recovering`, though the two disks together had every record.

**Cause.** A page had to come whole from one store. The member that was behind needed the old form of its lost page, which the other had freed, before it could make the page that the other needed.

**Fix.** A page that nobody has is [pieced together](../mending.md#a-page-that-nobody-has) from every holder's surviving rows and unapplied batches, and is taken if it has the digest.

**Test.** `TestMembersMendEachOtherAfterOldRowsAreFreed`, `TestAPageThatNoSourceHasIsPiecedTogether`.

**Cost.** Format 5: one more request. A mend asks each source once more for each page that none has. The time was not measured.
