# Once an application required a new witness, the TypeScript client refused its own stored state
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

The stored root only ties the client to its log, and backs no answer. It now needs the sealers' signatures alone, as in Go.

Test: "relays that each have one witness serve together, and stored state needs none" in `js/test/routing.test.js`. The tester's script and its control now pass. Cost: none.
