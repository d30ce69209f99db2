# In three cases a purge kept the value, and no command said so
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAPurgeNamesTheArchivesThatAFailureJustBeforeItHoldsUp`, `TestAPurgeSaysThatItKeepsTheObjectsFromBeforeARecovery`, `TestALeftBucketThatRefusesAPurgeIsReported`

**How it showed.** `retain` printed the first epoch that stays and no warning, and the value was still in a bucket a minute later.

| When | Cause | Fix |
|---|---|---|
| One of two archives for ranges had died just before. Both ranges kept the value | An archive counts as up for about 30 s after its last report. And a backup counted as stuck only if it ended before the first epoch that stays, but a run goes only once an epoch from its own end on is whole | `retain` waits until each archive reports a whole epoch from after the change, for seven epochs at most. It names those that have not |
| The value was written before a recovery | Archives delete only in their own root log, as the page on recovery says | `retain` says so |
| A bucket that `set-bucket` had left refused its old credential | That was only logged, since such a bucket may be gone for good | The archive reports the trouble `fails`. That may come after `retain` has returned, so `archives` and the alert tell |

**Cost.** A `retain` that gives up epochs takes up to 15 s longer, and the new retention is in force meanwhile. A left bucket that has been deleted raises `BackupFails` at the next change of the retention, until its file is deleted too.
