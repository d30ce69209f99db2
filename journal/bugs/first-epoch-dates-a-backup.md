# A backup that had only the first epoch was 57 years behind
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestABackupOfTheFirstEpochAloneIsNotDecadesOld`

**How it showed.** While the object of epoch 1 could not be read, `archives` said "as far as epoch 0, 499889h44m15s behind". The metric behind `BackupOld` has the same figure.

**Cause.** The age is counted from a root's time, and that of epoch 0 has none.

**Fix.** For that epoch, it goes by the count of epochs since.
