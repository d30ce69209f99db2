# After a bulk delete, `retain --disk` was not kept
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAVolumeEndsEarlyAfterMostOfItsRecordsAreDeleted`

**How it showed.** An archive's first copy took 51 MB. All but 1 MB was deleted, and under a budget of 30 MB it grew past 200 MB.

**Cause.** A volume ended at five times its first copy, whatever was still live, and the last volume is never deleted.

**Fix.** A volume that takes over half the budget has its live records weighed, and ends at five times those. The weighing reads at most a fifth of its values, and rests twenty times as long as it took.
