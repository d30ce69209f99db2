# An archive that started from its bucket first had its past signed as gone
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestAnArchiveThatLostItsDiskNeverCallsItsPastGone`

**How it showed.** An only archive was started with an empty disk. For a few seconds its past was refused as `outside_window`, and a watch skipped seven values for good.

**Cause.** Its first report came before it had listed the bucket, and so named no epoch.

**Fix.** Until all its runs have been listed once, it repeats the epochs of its last report, refuses them as `unavailable`, and counts as damaged, so that it vouches for no other archive.
