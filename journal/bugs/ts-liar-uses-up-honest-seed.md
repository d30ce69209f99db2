# One lying seed failed every read of a TypeScript client that also had an honest one
State: fixed
Kind: hang
Found by: an independent tester of the guards

The liar named the honest seed as its last referral, whose own referrals were then thrown away. What a node named is now remembered for the call, and counts in every seed's turn.
A call also goes through its nodes again after `recovering` or `overloaded`, as in Go.

Tests: `js/test/routing.test.js`. The tester's script and its control now pass. Cost: a call that meets only those two refusals fails after about 3 s.
