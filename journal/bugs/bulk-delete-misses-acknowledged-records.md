# In a site that was cut off, a bulk delete succeeded and deleted nothing
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** The range was empty at a network split, and the other side then wrote ten records. `delete --prefix` printed `0 records deleted`, and exited with 0.

**Cause.** It listed at whatever a node called the latest, which may be five minutes old.

**Fix.** Go and TypeScript list at the root after the one that they are given as the latest, and fail without one.
Our first try kept the earlier listing unless the roots' times showed it to be old. A second tester showed that this passes a listing that is one epoch old, as a cache gives.

**Test.** `TestARangeDeleteNeedsARootAfterItsListing` and `TestARangeDeleteTakesWhatAnOldLatestRootLacks`.

**Cost.** A bulk delete starts up to an epoch later, and takes what that epoch seals. It fails while sealing is stopped even if its range is empty.
