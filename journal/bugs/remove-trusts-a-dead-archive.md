# `remove` takes the last copy of the past, trusting an archive that has just died
State: fixed
Kind: lost data
Found by: a model that tested archives

**How it showed.** One of two archives died with its disk. Ten seconds later `remove` took the other, and every archived epoch was gone.

**Cause.** The ledger went by the last reports, which count for 14 epochs. It also left out the epochs of the window, which nodes may have lost.

**Fix.** Only an archive that reports after the request counts. In format 5 it first reads its volumes from the disk again, and vouches for what it finds. Epochs of the window must be on another archive or on nodes. See [the design](../departures.md#archives).

**Cost.** A removal waits for the others to read all that they have; not measured. Sealers must reach the archives' peer ports for it. One request and one rule of the ledger are new in format 5.

**Test.** `TestAnArchiveIsRemovedOnlyOnWhatOthersShowAfterTheRequest` and `TestAnArchiveVouchesOnlyForWhatItsDiskStillHas`.
