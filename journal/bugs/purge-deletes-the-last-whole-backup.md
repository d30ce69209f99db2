# A purge while one range's archive was down deleted the last whole backup
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAPurgeLeavesTheLastEpochThatEveryRangeHas`, `TestAPurgeGoesByTheTimeAfterThePauseOfTheRoots`

**How it showed.** Two archives divided the keys. One was stopped, and the other deleted its old objects for a purge. The bucket then had no epoch of every key.

**Cause.** An archive asked only whether it had a later backup of its own keys.

**Fix.** The sweep goes by a survey of the keys of all archives with buckets, as in [reports and sweeps](../archive-reports.md). The purge waits for the stuck range, and `retain` says so.
