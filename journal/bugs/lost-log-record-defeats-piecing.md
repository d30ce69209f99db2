# A store that had lost a record of its log kept a page from being pieced together
State: fixed
Kind: lost data
Found by: the authors (models), from a lead that came of reading the code
Test: `TestAPageIsPiecedTogetherAfterTheLogOfRowsHasLostARecord`, `TestAStoreThatMayHaveLostRowsCompactsNoDeletionAway`, `TestLostRowsAreToldFromThoseWhoseDeletionsWereCompacted`

**How it showed.** In tests of the mend, one member lost a record of its log of rows. The other had those rows, but had missed later deletes in the page. The page was never made.

**Cause.** The first store does not know what it has lost. Its older row of a key passed for the present one, and outranked the other's newer row.
And once a fold had dropped its deletions, lost records could not be told from deleted ones.

**Fix.** A clue also says when its row was written, and [the newest rows are tried](../mending.md#what-a-store-has-lost-unknowingly). From a start until the shard has passed a check, folds keep every deletion.

**Cost.** Format 5: one more number in a clue. A mend that cannot make a page of 256 records spends 0.35 s on it (`BenchmarkGuessesAtALostPage`, on a busy machine), and searches that far for only one such page.
