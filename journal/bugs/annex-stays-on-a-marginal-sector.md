# An annex stayed for good on a sector that read only now and then
State: fixed
Kind: broken promise
Found by: a model that ran new seeds of the simulation
Test: `TestAnOverflowIsWrittenAnewAfterItGaveTrouble`

**How it showed.** With seed 3100042 of `TestNodesOutliveSectorsThatStayBad` on b0a3b634, two annexes of a member failed half of their reads. Twenty minutes later it still refused two pins at times. Later commits passed that seed by chance.

**Cause.** A table that gives trouble is folded, but no fold reads an annex, so marking one did nothing. Each repair of the pin read the annex again, and the failures were too far apart for the store to be set aside. A flipped bit in an annex stayed too, though the log said otherwise.

**Fix.** The store copies such an annex, once all its rows and values pass their checks, and tries every 5 s while reads fail. The copy keeps the original's rank, since a later annex may have mended one of its rows. With this change alone, the seed runs as before for 25 s after the fault, and passes on b0a3b634.

**Cost.** One copy of at most a few MiB for each such annex. Its name ends with the rank, which the release before ignores.
