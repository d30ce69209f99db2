# After a killed import of an old file, the next new file passed and left the copy wrong
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestAnOldFileTakesTheBookmarkBackBeforeItsFirstWrite`

**How it showed.** Three files of a watch had been imported. The second was imported again, and that import was killed before its seal. The fourth then exited with 0, and the copy kept the second's value for good.

**Cause.** An old file took the bookmark back only when its first step was confirmed. Its writes had taken the copy back before that.

**Fix.** The bookmark goes back, and is synced, before such a step's first write. The fourth file then stops, until the second and third have been imported again.
