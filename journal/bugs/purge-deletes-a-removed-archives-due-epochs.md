# After a purge, a removed archive's run went with epochs that were due, and in no other
State: fixed
Kind: lost data
Found by: the seeded test of backups, seed 1087

**How it showed.** An archive was removed while it was copying what a purge had left. Its successor, which was still catching up, deleted the run with the purged epochs. The bucket no longer had three later ones, which were then only on the nodes.

**Cause.** A removed archive's epochs counted as due only if some archive already had them, or was copying them.

**Fix.** Those that an archive has yet to follow count too.

**Test.** `TestARemovedArchivesDueEpochsStayUntilTheyHaveBeenFollowed`.

**Cost.** Such a purge waits for an archive that is behind.
