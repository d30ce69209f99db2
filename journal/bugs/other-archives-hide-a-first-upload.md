# An archive that had sent nothing reported no trouble, if others' runs made a whole backup
State: fixed
Kind: broken promise
Found by: the seeded test of backups, seeds 1096 and 2176

**How it showed.** After `set-bucket`, one archive was still sending the parts of its only volume. It reported the others' end and no trouble, while the bucket lacked past epochs that it had. No release had this code.

**Cause.** Only epochs before the newest that it had sent itself counted as unsent.

**Fix.** So do those that are more than eight epochs before the surveyed end.

**Test.** `TestAnArchiveThatHasSentNothingIsUnfinishedWhateverOthersHave`.

**Cost.** None.
