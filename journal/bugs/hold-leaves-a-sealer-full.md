# A sealer whose disk a hold has filled stays down after the hold
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestASealerThatAHoldHasFilledReturnsOnceItEnds`, `TestAnotherSealersWindowSparesAllThatItOrALaterOneNeeds`

**How it shows.** An only archive was down, and the tables of the held epochs filled the disk of one sealer of three. It exited, and then waited for room. The archive came back and the hold ended, but the sealer kept waiting. No data is lost, and roots go on until another sealer fails.

**Cause.** One full sealer [no longer ends a hold](forecast-ends-the-hold.md). A sealer deletes tables only when its own ledger's window moves, and it cannot take the log without room.

**Fix.** A sealer that starts with under 256 MiB, or waits for room, visits another and asks for the committed window's start and pins. It deletes the tables that those do not need, which takes no room. It also stores none of them again, since its old log would otherwise refill the disk before it came to the hold's end.
An answer that is out of date only deletes less. Without an answer nothing is deleted.

| Option | Verdict |
|---|---|
| End the hold for one full sealer | It loses epochs again |
| Keep a reserve, and give it up at a start | It would be used up while the hold lasts |
| Stop storing tables at a reserve | The sealer would stay up for longer. But it cannot help a disk that is already full, and the log and the roots still grow |
| Delete the held tables when the disk is full | Sealers that fill together would delete every copy |
| **Ask another sealer, and delete what the log would have had deleted** | Chosen. The others were not built |

**Cost.** One new request, which sealers of earlier releases refuse, so another sealer must have been upgraded. A start on a nearly full disk waits up to 3 s for each silent sealer.

**Doubts.** The sealer is still down while the hold lasts. It asks only the sealers that its folder names, so if all of those are replaced or moved meanwhile, it needs to be given room.
