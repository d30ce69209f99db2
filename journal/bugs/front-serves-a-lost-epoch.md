# After a recovery, a front went on proving a lost epoch, unmarked
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** `get --epoch` through nginx proved a value that the recovery had undone, for the rest of the cache's five minutes. The nodes refused the same read.

**Cause.** A client that names an epoch asked for no present root, so it never met the hand-over.

**Fix.** Behind a front, such a read first asks for the latest root, unless the client has had one within 30 s. That costs a new client one more round trip, to a reply that the front has cached. If it fails the read goes on, since a named epoch must stay readable without a latest root.

A shorter life in the cache was rejected. Old nodes may refill it until the recovery ends, and every reader would pay for the misses. A root that the client already holds is returned without a request, and its loss is reported later.
