# An archive went on adding to a run whose beginning a second copy of it had deleted
State: fixed
Kind: broken promise
Found by: the seeded test of backups, seed 3075

**How it showed.** The second copy stored the same epochs in a later run, deleted the first run in its favour, and was stopped. The backup then stayed at that run's end, and grew old with no trouble named. The hourly listing would have mended it. No release had this code.

**Cause.** An archive listed its objects again only if the surveyed end fell, and the other run kept it from falling.

**Fix.** It also does so whenever a survey finds one of its runs broken at an epoch that it remembers having sent.

**Test.** `TestARunThatLosesItsBeginningIsMendedThoughAnotherHasThat`.

**Cost.** None.
