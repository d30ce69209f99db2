# `ready` let an archive go while another was still copying from it
State: fixed
Kind: lost data
Found by: a tester (a model), by reading
Test: `TestAnArchiveWaitsForOneThatStillCopiesWhatAnotherHasGivenUp`

**How it showed.** Of three archives, the second had given up old epochs for its disk budget, and the third was still copying them from the first. The check for a new disk passed on the first.

**Cause.** It left out every epoch that any staying archive had given up, which is right only for those that have expired.

**Fix.** An epoch counts while any staying archive is to keep it.

**Cost.** None.
