# Old roots were lost if the only sealer that had them went back just after a founding
State: fixed
Kind: lost data
Found by: the simulation, in seeds 78 and 1263 of `TestSealersAndKeepersGoBackAtRandom`

**How it showed.** Two sealers had empty disks, and the third founded a group with them. Within 0.6 s it went back to an old disk too. Roots went on, and earlier epochs could no longer be proved.

**Cause.** A snapshot has the ledger and not the chronicle. A sealer stored it, and voted, before it had fetched the old roots and shard tables.

**Fix** (`sealer/inherit.go`). A snapshot that would replace the log is held back until the sealer has durably fetched the sender's chronicle, and has heard the same boot again after that.
A sealer serves its chronicle to other sealers before it is current. If the founder goes back sooner, the others have no log, and wait for its disk.

**Test.** `TestASealerThatHasTheLogHasTheOldRoots`. `TestSealersAndKeepersGoBackAtRandom` again returns only the disks that sealing asks for, and always runs both seeds.

**Cost.** Where roots need the vote of a new or emptied sealer, they now wait until it has copied the root log. That grows with the registry's age, and was not measured. Until format 5 is
finalized a sealer does not wait, since a leader of the last release would not answer it.

**Since then.** [Format 4 no longer runs](../one-format.md), so the fix holds in every registry.
