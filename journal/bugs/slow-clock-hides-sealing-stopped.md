# A node's slow clock silenced the alert that sealing has stopped
State: fixed
Kind: broken promise
Found by: an independent tester of the manual

**How it showed.** With the nodes ten minutes behind, `root_age_seconds` was -505 a hundred seconds after the last root, and neither `SealingStopped` nor any alert about clocks fired.

**Cause.** A node gave the root's age by its own time of day, and the alert takes the least over all nodes. `root_age_ms` in the status had the same fault.

**Fix.** The age is the one that came with the notice, by the sealers' clocks, plus what the node has counted since. The difference from its own clock is now its `clock_error_seconds`, so `ClockWrong` covers nodes.

**Test.** `TestANodesClockDoesNotChangeTheAgeOfARoot`. In the rerun `SealingStopped` fired.

**Cost.** None.
