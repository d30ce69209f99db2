# An archive's old machine came back, and the bucket lost the whole backup
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestACopyOfAnArchiveThatHasMovedEnds`

**How it showed.** An archive was moved with `readdress`, and its old machine booted again. Within a minute each process had deleted the other's objects, while `archives` showed a fresh backup.

**Cause.** Nothing ended the copy. Each took the other's run for a leftover, and deleted it on its memory of its own objects.

**Fix.** A run goes only in favour of later ones that have just been listed, so neither can justify the other's deletion. See [reports and sweeps](../archive-reports.md). An archive also visits its recorded address, as a sealer does, and exits if another process with its key answers there.
