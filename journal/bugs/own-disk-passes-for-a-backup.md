# A backup on the archive's own disk was called backed up
State: fixed
Kind: broken promise
Found by: a reviewer (a model), in the manual
Test: `TestAnArchiveMovesItsBackupFromItsFolderToABucket`

**How it showed.** Without a bucket, `archives` said "backed up to a folder". That folder is on the archive's own disk unless the operator mounts another there, so one dead disk took both.

**Cause.** The wording did not tell the two apart.

**Fix.** `archives` and `recovery-key` say that such a backup is only on the archive's own disk. They say so of a mounted folder too, since a report does not tell.
