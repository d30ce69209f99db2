# Every archive stayed at an epoch whose table of shards no sealer had
State: fixed
Kind: lost data
Found by: a model that checked the whole system under faults

**How it showed.** Two sealers' disks were destroyed before the third had fetched six tables ([finding 2](../last-check.md)). All archives stayed at the first of those epochs. At the end of the hold they would have lost an hour of sound ones.

**Cause.** A sealer called a missing table `Unavailable`, and the follower had a rule for giving up a shard, but none for a table. Within the window it did not ask other archives either.

**Fix.** A sealer that cannot get the table from its peers tells an archive `NotHeld`. The follower then asks the other archives. It leaves a gap of just that epoch after seven more are sealed, or after half the hold if some sealer is silent (`endureUntold`).

**Test.** `TestAnEpochWhoseTableNoSealerHasIsAGap`, `TestAnArchiveIsToldThatNoSealerHasATable`.

**Cost.** As after any gap, the archive copies the live records to a new volume. No message changed.
