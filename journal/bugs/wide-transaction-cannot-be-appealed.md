# A very wide transaction did not fit in an appeal
State: fixed
Kind: security
Found by: the authors, by reading

**How it showed.** On three real nodes, a client that could not reach one primary sent a transaction with keys of 1 KiB in 128 shards. It was refused after 26 s, in spite of its appeal. A censor could have dropped it as freely.

**Cause.** Every part lists all the keys, so the parts came to 19 MiB, and each backup needed two thirds of them. A backup held 4 MiB of one publisher's parts, and a request had at most 8 MiB.

**Fix.** Both limits now follow from the largest transaction (`wire.MaxAppealBytes`). The same case is sealed in 12 s.
A tester (a model) then saw nodes of 256 MiB stall and pass their budget under such appeals. So a backup holds no more than its memory for batches, and at least the earlier 8 MiB.
That alone left a peak of 409 MiB, since the requests themselves were the cost. One may now have a 32nd of the budget, and again at least 8 MiB. The tester's script, which is that limit's only check, then gave 227 MiB.
So the widest appeals need nodes of about 600 MiB. Those of 256 MiB seal no such transaction by any way.

**Test.** `TestAVeryWideTransactionCanBeAppealed` and `TestASmallNodePassesOnNoMoreAppealsThanItHasMemoryFor`, in the simulation.

**Cost.** A backup's appeals may take 23 MiB in place of 8, and it passes them on once an epoch. No format changed.
