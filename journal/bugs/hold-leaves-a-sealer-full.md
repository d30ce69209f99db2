# A sealer whose disk a hold has filled stays down after the hold
State: open
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestASealerThatAHoldHasFilledReturnsOnceItEnds`

**How it shows.** An only archive was down, and the tables of the held epochs filled the disk of one sealer of three. It exited, and then waited for room. The archive came back and the hold ended, but the sealer kept waiting. No data is lost, and roots go on until another sealer fails.

**Cause.** One full sealer [no longer ends a hold](forecast-ends-the-hold.md). A sealer deletes tables only when its own ledger's window moves, and it cannot take the log without room.

**Why it is open.** It was found late, and no fix was tried. Ending the hold for one sealer would lose epochs again. A reserve that is given up at a start would be used up while the hold lasts. So the sealer must either stop storing tables at its reserve, or ask the others where the window starts before it opens its disk.
