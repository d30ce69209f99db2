# An archive whose keys were quiet made a recovery lose up to a minute of the others' writes
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** Two archives divided the keys, and only the first one's were written. Both said that they were 0 s behind. A recovery then declared 16 writes lost that had been acknowledged 12 to 28 s before the loss.

**Cause.** An archive held back up to 30 epochs in which its own shards had not changed, and counted them as backed up. But their roots had changed, and a base needs a segment from every range.

**Fix.** Every epoch is sent at once. The notion of an idle epoch is gone, and a report gives the end that [the survey](../survey-and-deletions.md) finds for all ranges.

**Test.** `TestAQuietRangeHoldsNoRecoveryBack`, and the last step of each seed of `TestWhatIsReportedAsBackedUpCanBeRecoveredWhole`.

**Cost.** An idle archive makes 43,200 puts a day, as a busy one does, and not 1,440.
