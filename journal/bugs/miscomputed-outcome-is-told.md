# A replica with a flipped bit can call a refused write sealed
State: fixed
Kind: wrong answer
Found by: the simulation, in one seed of 2,000

**How it showed.** A bit of a key flipped in a backup's memory, so a write's condition held there and failed on the other two members. The backup then answered an appeal with `sealed`.

**Cause.** A replica compared only its commitment with the sealed cut. Here that was right, as it is when a later write of the cut replaces the wrong record.
The table of ids kept the wrong outcome. Appeals only made that easy to see: by reading, the same replica would have told it to a retry after a failover.

**Fix.** A replica also compares its hash of the cut's ids and outcomes with the sealers'. If they differ it empties its table, and recalls the ids from its peers.
A backup answers an appeal only while it holds the newest cut, since the earlier ones are compared only through that.

**Test.** `TestABackupThatMiscomputesAnOutcomeDoesNotTellIt`.
