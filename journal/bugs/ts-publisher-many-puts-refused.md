# Of 2,000 puts that one Node.js publisher started at once, half were refused by an idle cluster
State: fixed
Kind: broken promise
Found by: an independent tester of the web interfaces

Each call opened a connection. Writes for one node now share requests, of which at most 32 are under way (`js/src/lanes.ts`). `maxSockets` alone would have
queued requests behind each seal.

Test: "thousands of calls share a few connections" in `js/test/routing.test.js`. The tester's script and its control now pass. Cost: while a node owes results, a write waits up to 100 ms for company.
