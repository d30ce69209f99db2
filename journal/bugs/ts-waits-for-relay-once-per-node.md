# A TypeScript read waited for a silent relay once for each seed, and blamed the nodes
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

The relays were asked inside a node's attempt. Their failure now ends the call, and names them.

Test: "a relay's failure is not met again for each node" in `js/test/routing.test.js`. The tester's script and its control now pass. Cost: none.
