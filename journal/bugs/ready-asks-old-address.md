# `ready` asked a machine's old address until it timed out, if the machine was readdressed while it was off
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** The node was in service at its new address, and `ready` failed. Repeating the `readdress` exited with 4.

**Cause.** `ready` read the folder once, a moment before the process recorded its new address.

**Fix.** It reads the folder for each probe, and requires that the answer be that process's. A `readdress` that finds nothing at the old host and some process at the new one says so, and exits with 0.

**Test.** `TestReadyFollowsAProcessToItsNewAddress`, `TestReadyNeedsTheProcessItselfToMakeProgress`, `TestNodesStayInALoadBalancerWithoutSealers`. On the real programs `ready` now succeeds.

**Cost.** None.
