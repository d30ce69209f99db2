# One node that stalled on a consistency proof blocked all of a TypeScript client's reads
State: fixed
Kind: hang
Found by: an independent tester of the guards

Roots were adopted in turn, and the turn was held while a node was asked. There is no turn now: a root is tied to the head, and again if the head or the
sealers have changed meanwhile, as in Go.

One difference stays. Given two signed logs of one size, TypeScript stops with `ForkError`. Go reports the node and goes on with the log that it follows.

Test: "a node that stalls on a consistency proof holds up no other call" in `js/test/latest.test.js`. The tester's script and its control now pass.
Cost: calls at the same time may each fetch the same proof.
