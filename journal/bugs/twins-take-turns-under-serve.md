# Under serve, two copies of one node threw each other out for ever
State: fixed
Kind: broken promise
Found by: an independent tester of the sealers

**How it showed.** A node and its clone replaced each other every 7 s. A sealer and its clone did so in some runs.

**Cause.** The replaced process exited with 1, so `serve` started it again, and it was then the later one.

**Fix.** It exits with 4, as a removed one does, and `serve` leaves it down. The simulation already fails any run in which a process is replaced without a copy.

**Test.** `TestANodeThatACopyReplacesEndsForGood`. The original case and its control pass.

**Cost.** After stopping the copy, the operator must restart the original's `serve`.
