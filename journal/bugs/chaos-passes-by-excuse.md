# `chaos` passed a run whose service it had hardly judged
State: fixed
Kind: broken promise
Found by: a reviewer (a model), by reading

**How it showed.** Service is not judged for 10 s after a stall of 100 ms, so a busy machine could excuse a whole run, which still exited with 0.

**Cause.** The report counted stalls, and not the time that they excused.

**Fix.** It prints the share that was judged, and exits with 6 if that is under a half.

**Test.** `TestServiceThatStallsMostlyExcuseHasNotPassed`.

**Cost.** A busy machine gets no pass for service.
