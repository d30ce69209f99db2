# While the sealers were silent, requests for the status made the shipped nginx front refuse reads that the nodes could answer
State: fixed
Kind: broken promise
Found by: an independent tester of the HTTP API

**How it showed.** With three sealers paused, `/v1/status` took 11 to 21 s to be refused. nginx gave up after 8 s and passed the node over, and up to a third of plain reads failed.

**Cause.** `Node.Ask` waits for each sealer in turn, one read may ask several times, and forwarding gave each holder 3 s. Nothing bounded the whole.

**Fix.** A reader waits 6 s for the sealers (`node/reads/ask.go`), which is enough to get past one that is found dead. The request goes on without it. For a second
after such a timeout, readers are refused without asking, so a read of 1,024 old keys waits once. No holder is waited for after a request's seventh second.
The front also [keeps trying its nodes](three-lookups-take-the-front-down.md).

**Test.** `TestAReadWaitsOnlyOnceForSilentSealers`. In the original case 0 of 90 reads now fail, and its control passes.

**Cost.** A goroutine for each request to a sealer. A read whose first two sealers are both silent, and not yet known to be, is refused where it took 10 s.
