# An object that the server could not read was neither stored again nor reported
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAnObjectThatCannotBeReadIsStoredAgain`

**How it showed.** A server listed one segment, and answered each read of it with 503. `archives` named no trouble and the log had no line, while `verify-export` failed.

**Cause.** Only a wrong hash or a missing key counted as a loss. The scrub ended at any other error, and dropped it.

**Fix.** An object that [keeps failing while others can be read](../failed-requests.md) is lost, and is stored again from the index. Any other error of the scrub is a trouble in the reports, and that volume is tried again.
