# Under a flood of transactions, full nodes seal well under their peak
State: open
Kind: broken promise
Found by: the recovery benchmark
Test: `TestKnownAFloodOfPartsSealsAsManyAsThePeak`

**How it shows.** Four nodes on one thread were offered 9,600 keys a second in transactions. They sealed about 1,300, where 3,200 had been taken for their peak. That was one run on a crowded machine.
They were back 10 s after the load had dropped, and no answer was wrong. Plain writes and kept ones held their peaks.

**Cause, as far as it is known.** A node [finds the size of its round by trying](../turns.md). A round that is a little too large loses all its offers and their partners, and two in a row cut the next to a third.
The time that a round has varies, so that happens often. The test has one node with such rounds, and it seals 78% of what it always had time for. It leaves out the partners, and the cost of refusals and inquiries.

No fix was tried. A round could offer its shards in an order that all nodes share, so that a late one loses only its last transactions.
