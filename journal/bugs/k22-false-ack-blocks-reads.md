# One false acknowledgement that named a far epoch blocked a Go client's reads for five minutes
State: fixed
Kind: hang
Found by: reading the code; an independent tester showed it

An acknowledgement is a node's word, and it raised the floor of its key and of every range. Ignoring far ones would let a read miss a true write.

A decision is now delivered only once some node has shown a root of its epoch with the sealers' signatures. [A proof of the outcome](../proven-writes.md) has since replaced that root.
Otherwise the attempt is unresolved: the write is sent again under its id, and at worst ends `unknown`, `unconfirmed`. Witnesses are not awaited, or they would
stall writes. The special floor for far claims is gone. In TypeScript the same step makes `publisher.client` read the publisher's own writes, which it could miss.

Tests: `TestAFalseAcknowledgementBlocksNoRead`, which replaces a test of the five-minute recovery, and `js/test/outcomes.test.js`. The tester's script and its control now pass.
Cost: a writer fetches one root an epoch, and each result comes that round trip later. A writer that can reach no read port gets `unknown`.
