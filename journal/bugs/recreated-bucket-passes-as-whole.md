# After its bucket was made anew, an archive reported a backup that was not there
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestABucketThatWasEmptiedIsFilledAgain`

**How it showed.** A bucket was deleted and created again. The trouble cleared, and `archives` showed a fresh backup, though the first epoch and the opening key were gone.

**Cause.** Reports went by what the process remembered having stored, and it listed again only each hour.

**Fix.** Reports go by a survey, which lists all anew after any trouble. When it misses something, every routine lists its objects again and stores what has gone. See [reports and sweeps](../archive-reports.md).
