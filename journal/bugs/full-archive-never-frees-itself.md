# A full archive could not free its disk, whatever the retention
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestAFullArchiveGivesUpItsOnlyVolumeOnceThatHasExpired`

**How it showed.** An archive filled its disk with one volume. After `retain 30s --disk 50MB` every epoch had expired, but it deleted nothing, and never followed or backed up again.

**Cause.** The last volume went only after a successor had begun, and none begins on a full disk.

**Fix.** On a full disk, the last volume's index goes too if all its epochs have expired, or if it alone passes the budget. Its objects stay until the next volume is backed up. So an archive without a bucket frees about half, which must be room enough for one copy of the live records.
