# If the only archive lost its keys with its disk, its past was never served again
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestANewArchiveServesThePastThatItsBucketHas`

**How it showed.** The only archive lost its whole disk, and a new one was given the same bucket. Every earlier epoch was refused as `outside_window`, while `verify-export` proved it from that bucket.

**Cause.** An archive read only the objects under its own name.

**Fix.** It borrows the runs of archives that are down or removed, if they have due epochs that no running archive offers, and copies those as it does from a damaged volume. See [reports and sweeps](../archive-reports.md).
