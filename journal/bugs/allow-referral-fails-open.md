# `allowReferral` let a referral through when it gave `undefined`, `null` or a promise
State: fixed
Kind: security
Found by: an independent tester of the web interfaces

`?? true` stood for "no guard", and also replaced the guard's own answer. The answer is now awaited, and only `true` allows. A guard that throws, or gives
another truthy value, allows nothing and is named among the call's failures, so the other seeds still have their turn.

Test: "only true allows a referral" in `js/test/input.test.js`. The tester's script and its control now pass. Cost: a guard that returned a match or a string must return a boolean.
