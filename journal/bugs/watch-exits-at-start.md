# `watch` exited with 1 if the nodes were away when it started without a saved state
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client and the command line

**Cause.** Only `Next` was tried again.

**Fix.** The start waits too, through all but a bad proof, or a `--since` that has left the window.

**Test.** `TestWatchWaitsAtItsStartAndPassesAnEpochThatNoNodeHolds`. In the first case it now waits, and follows the roots.

**Cost.** None.
