# An archived epoch could expire in the middle of an operator's export
State: fixed
Kind: broken promise
Found by: a model that read the archives' code

**How it showed.** It was not run. An operator who exported the oldest archived epoch, to save it, would have lost it part of the way through.

**Cause.** The ledger accepted the export's lease of an archived epoch, and stored nothing.

**Fix.** It stores the lease, and lists the epoch for the archives. They keep its volume against the retention and the budget, and serve that one epoch of it.

**Test.** `TestALeaseKeepsAnArchivedEpochFromExpiring`, `TestALeasedEpochOutlastsTheRetentionAlone`.

**Cost.** Format 5: a list in the ledger's snapshot and in the list of archives. An archive may exceed its budget until the export ends.
