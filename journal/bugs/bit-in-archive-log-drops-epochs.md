# One flipped bit in a volume's log dropped reported epochs, and no damage was reported
State: fixed
Kind: lost data
Found by: a model that tested the archives

**How it showed.** A sole archive was killed, and a bit near the end of its volume's log was flipped. After the restart every epoch from that bit on was a gap, the log was deleted, and `damaged_volumes` was 0.

**Cause.** Pebble takes a bad chunk in its last log for a torn tail, and so it does with a log that is cut short or gone, and with a bad record of its manifest. The archive believed what was left, and opened the volume for writing, which deletes the rest.

**Fix.** At its start an archive compares its volumes with its last report, before it writes anything (`Shelf.Expect`). A volume must also have a root for each of its epochs before it is extended, and at the end of a scrub.
One that fails is condemned, and stays until the lost epochs too are in sound volumes. Its logs are read past the damage (`volume/logs.go`), so only the pages that the damage touches are refused.
The follower takes again what is still in the window, and the filler copies the rest, so even a sole archive can mend. [The design](../mending-archives.md) has the options.

**Test.** `TestDamageThatLooksLikeATornTailIsReportedAndKept`, `TestAVolumeThatHasForgottenAnEpochIsNotExtended`. `TestASoleArchiveMendsItsLogFromTheWindow` guards what worked before.

**Cost.** A restart and each scrub read the volume's roots once more; not measured. A disk that goes back to an old copy now counts as damage, and its open volume is copied. No format changed.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that.
