# In a site that was cut off, a bulk delete succeeded and deleted nothing
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** The range was empty at a network split, and the other side then wrote ten records. `delete --prefix` printed `0 records deleted`, and exited with 0.

**Cause.** It listed at whatever a node called the latest, which may be five minutes old.

**Fix.** Go and TypeScript wait for the next root before they delete. Without one they fail, and if the roots' times show that it was sealed before the call, they list at the latest. The caller's clock need not be right.

**Test.** `TestARangeDeleteNeedsARootAfterItsListing`.

**Cost.** A bulk delete starts up to an epoch later, and fails while sealing is stopped even if its range is empty.
