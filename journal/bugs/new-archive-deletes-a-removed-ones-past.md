# A new archive deleted unexpired epochs that a removed one had left in the bucket
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestANewArchiveServesThePastThatItsBucketHas`

**How it showed.** The only archive died, and was removed by force. A new one with the same bucket deleted the old one's oldest run, of which only the first epochs had expired. By default that is the last copy of up to 15 days.

**Cause.** A first start passed for a change of the retention, and so for a purge. A removed archive's run with purged epochs was deleted without a look at its later ones.

**Fix.** A new archive counts nothing as purged but what an earlier, shorter retention has let expire. It [copies](new-archive-ignores-the-bucket.md) such a run's due epochs first, and the run goes only once later ones have them.
