# An epoch under export was neither copied nor guarded once it had passed the retention
State: fixed
Kind: lost data
Found by: the authors (models), from a lead that came of reading the code
Test: `TestALeasedEpochPastTheRetentionIsCopiedAndVouchedFor`, `TestTheLastCopyOfALeasedEpochCountsPastTheRetention`

**How it showed.** In tests, a new archive was ready without such an epoch, and `remove` took the only archive that had it.

**Cause.** Reads and expiry went by the retention and the leases. The filler, the vouching and the sealers went by the retention alone.

**Fix.** All go by `Archives.From`.

**Cost.** A new archive makes one more copy of the records for each such epoch.
