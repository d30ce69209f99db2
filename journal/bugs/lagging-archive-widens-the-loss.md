# A recovery from the bucket loses as much as the archive was behind
State: open
Kind: lost data
Found by: [the drill](../handover.md#results), on cores that could not carry its load
Test: `TestKnownTheBackupLacksAtMostFiveSecondsOfWrites`

**How it shows.** A recovery should lose at most 5 s of writes, and the manual said that every epoch is stored within seconds of its seal. With an archive that was short of processor time, one drill lost 8.1 s.
The test pauses the archive, and the loss then grows for as long as writes are sealed.

**Cause.** No write waits for an archive. It spends [about a quarter](../cheap-archive.md) as much processor time on a write as the three nodes do, and one that gets less falls behind without bound.

**Why it is open.** Only two things would bound the loss. Writes could wait for the archive, but then a slow archive or bucket would stop the registry. [A brake on bulk publishers](../archive-brake.md) was built and not kept: it bounds the lag to a minute at best, and in three runs of four it refused most of their writes without doing that.
Or the nodes could put their own batches in the bucket, which was not built.

Nothing is lost while any replica's disk is left, and the loss is never silent. `archives` shows the backup's age, the alert `BackupOld` watches it, and after a recovery every client is told the last epoch that stayed.
The manual now says that the few seconds hold only while the archive keeps up.
