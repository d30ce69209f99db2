# One missing file made a whole volume of an archive unreadable
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the archives
Test: `TestALostTableCostsOnlyItsOwnRecords`, `TestASoleArchiveLosesNothingWithAFileThatHasNoRecords`, `TestArchivesThatHaveLostDifferentTablesMendEachOther`, `TestAFileByFileCopyKeepsTheEpochsOfTheFilesThatItGot`, `TestAnOldLogDoesNotHideLaterEpochs`

**How it showed.** With one table overwritten by zeros, an archive proved 17 to 31 of 32 records. With the same table missing it proved none, and every epoch of the volume was a gap.
A table of another length did the same, and so did a lost manifest or marker, though those hold no record.

**Cause.** Pebble opens a database by its manifest, and refuses it if a table that this names is missing or has another size.

**Fix.** A damaged volume is opened with the tables that its folder has. If those are not the ones that the manifest names, Pebble is shown a manifest that is made in memory from the tables themselves, and replays every log.
No file of Pebble's is changed. The volume then counts as damaged for good, so the archive copies it and never writes to it. The progress record may be an old one or lost, so the last root says how far the volume had come.

| Option | Verdict |
|---|---|
| Turn off Pebble's check of the sizes | It mends the first case alone. A lost table that is still named fails every read in its range of keys, even of other tables' rows. So two archives that had zeros in different tables did not mend each other either |
| Add a repair for each kind of file | The code that [undid one bit of a manifest](bit-in-a-manifest-loses-a-volume.md) was such a repair. It is deleted, since this covers any damage there |
| Ingest the tables into a new database | It takes room and time, and ingested keys must have no sequence numbers |
| Always make the manifest, and never read the real one | It needs each table's first and last block, where the real one has the bounds. And a read that failed only for a while could no longer be told from a manifest that must not be written to |
| Make one when the folder and the manifest disagree | Chosen |

**Cost.** None for a sound volume. A damaged one reads each table's footer when it is opened.
A table without a sound footer is lost whole. So is one with a bad first or last block, if the manifest has forgotten it too.
Pebble does not export the manifest's encoding, so about 20 lines write it, which the tests above check against each new Pebble.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that.
