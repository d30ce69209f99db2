# An overloaded node shared its room among connections, so a publisher with eight got eight shares
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** A publisher with eight imports sealed 7,107 writes a second, and one with a single import 881.

**Cause.** Each stream had a credit account of its own, and the pool did not know whose it was.

**Fix.** The pool divides its window among publishers, and each publisher's part among its senders, by the same max-min rule. One account for all of a name's streams was
rejected: each stream would be told the whole credit, and its writes would wait in the socket. An equal part for each stream would let idle ones waste it.

**Test.** `TestAPublishersShareDoesNotGrowWithItsConnections`. The original case now gives 4,604 and 4,565 writes a second, and its control passes.

**Cost.** None for one publisher, whose senders get the levels that they had.
