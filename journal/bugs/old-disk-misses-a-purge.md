# An archive that started from an old copy of its disk kept purged values
State: fixed
Kind: broken promise
Found by: the seeded test of backups, seeds 216, 252, 282 and 342

**How it showed.** A value was purged, and the archive was then started from a disk of before the purge. It served none of the purged epochs, but their objects stayed in the bucket until the whole volume expired.

**Cause.** At its start an archive takes the expiry of its last report. The purge then seemed to have nothing left to do, so it was never noted as one, and only a noted purge has a volume copied and deleted at once.

**Fix.** If the last report has expired more than the disk knows, all of that counts as purged.

**Test.** `TestAnArchiveWithAnOldDiskStillPurges`.

**Cost.** Such an archive copies its oldest volume once, even if there was no purge.
