# A very wide transaction does not fit in the appeals of the smallest nodes
State: open
Kind: security
Found by: the authors, by reading

**How it showed.** On three real nodes, a client that could not reach one primary sent a transaction with keys of 1 KiB in 128 shards. It was refused after 26 s, in spite of its appeal. A censor could have dropped it as freely.

**Cause.** Every part lists all the keys, so the parts came to 19 MiB, and each backup needed two thirds of them. A backup held 4 MiB of one publisher's parts, and a request had at most 8 MiB.

**What was tried.** Both limits were raised to the largest transaction's size. A tester (a model) then saw nodes of 256 MiB peak at 409 MiB, so each limit was tied to the budget, by different shares. The widest appeals then needed nodes of about 600 MiB.

**What is mended.** An appeal of over 6 MiB now lists its keys only once, so it is an ordinary request of under 4 MiB, and the API has no limit of its own for appeals. One bound is left: a backup holds no more than its memory for batches.
On three real nodes of 384 MiB, the case is sealed in 16 to 18 s, where it was refused. Six such appeals at once, on starved cores, were all refused, with a peak of 340 MiB.

**What is open.** Three nodes of 256 MiB refuse the last of its parts. With 13% of their working memory in place of 10% they sealed it, from Go and from TypeScript. But six at once then took a node of 192 MiB to 295 MiB, against 174, so that was undone.
With 128 MiB and a far larger share, the transaction was still not sealed, and the nodes peaked at 158 MiB.
In one run it was not sealed there without an appeal either. Having parts share one copy of their keys in memory showed no gain, since every batch and message has its own. A whole fix needs batches that list a transaction's keys once.

**Tests.** `TestTheSmallestNodesSealTheWidestAppeal` is expected to fail. `TestAVeryWideTransactionCanBeAppealed`, `TestASmallNodePassesOnNoMoreAppealsThanItHasMemoryFor`, `TestTheWidestAppealFitsInOneRequest` and `TestTheWidestTransactionIsAppealedInRequestsThatNodesTake` hold the rest.

**Cost.** A backup's appeals may take 23 MiB in place of 8, and it passes them on once an epoch. Nodes of format 4 refuse the shortened parts, and had no room for so large an appeal anyway.
