# An unsigned log size held a witnessed TypeScript read for 30 s
State: fixed
Kind: broken promise
Found by: an independent tester of the guards

The client waited for witnesses to reach a size that it had not checked. A root now passes the sealers first, as in Go. The 30 s are also
for the whole call, where each node had them anew.

Test: "a root that the sealers did not sign is caught before any relay is asked" in `js/test/latest.test.js`. The tester's script and its control now pass.
Cost: one more check of the sealers' signatures for each witnessed root.
