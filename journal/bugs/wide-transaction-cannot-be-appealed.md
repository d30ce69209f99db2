# A very wide transaction does not fit in the appeals of the smallest nodes
State: fixed
Kind: security
Found by: the authors, by reading
Test: `TestTheSmallestNodesSealTheWidestAppealThatTheyTake`, `TestATransactionThatIsTooWideForANodeIsRefusedAtOnce`, `TestAVeryWideTransactionCanBeAppealed`, `TestASmallNodePassesOnNoMoreAppealsThanItHasMemoryFor`, `TestTheWidestTransactionIsAppealedInRequestsThatNodesTake`

**How it showed.** On three real nodes, a client that could not reach one primary sent a transaction with keys of 1 KiB in 128 shards. It was refused after 26 s, in spite of its appeal. A censor could have dropped it as freely.

**Cause.** Every part lists all the keys, so the parts came to 19 MiB, and each backup needed two thirds of them. A backup held 4 MiB of one publisher's parts, and a request had at most 8 MiB.

**What was tried.** Both limits were raised to the largest transaction's size. A tester (a model) then saw nodes of 256 MiB peak at 409 MiB, so each limit was tied to the budget, by different shares. The widest appeals then needed nodes of about 600 MiB.

Having parts share one copy of their keys in memory showed no gain, since every batch and message has its own. A larger share for appeals took a node of 192 MiB to 295 MiB, with six of the widest at once.
Our wrong guess was that such a node lacked room only for the appeal. It could not seal that transaction at all: with no fault, three nodes of 128 or 192 MiB refused it as `conflict` after 30 s.

**Fix.** An appeal of over 6 MiB lists its keys only once, so it is an ordinary request of under 4 MiB. And primaries and backups have one limit, in `node/wide.go`: a transaction's keys, counted once for each of the node's shards that has some, must fit in its memory for batches.
Past that, any part is refused at once as `bad_input`, and the clients say why. Up to it, a backup holds all the parts. Nodes of 256 MiB take every transaction.

On three real nodes that shared three cores, with 128 keys in 128 shards and 1.9 MB of values, one run each:

| Budget, MiB | Key, bytes | Fault | Outcome | Peak, MiB |
|---|---|---|---|---|
| 128 | 1,024 | None | `bad_input` in 1 s | 65 |
| 128 | 435, the limit | None | Sealed in 1 s | 102 |
| 128 | 435 | One primary is out of reach | Sealed in 18 s | 119 |
| 128 | 435 | One node is dead | Sealed in 16 s | 112 |
| 128 | 435 | The first, with six at once | None sealed, as before | 123 |
| 192 | 740, the limit | One primary is out of reach | Sealed in 18 s | 174 |
| 192 | 740 | The same, with six at once | Two sealed, four `overloaded` | 164 |
| 256 | 1,024 | One primary is out of reach | Sealed in 17 s | 225 |
| 256 | 1,024 | The same, with six at once | Two sealed, four `overloaded` | 225 |
| 256 | 1,024 | One node is dead | Sealed in 18 s | 209 |

**Cost.** Nodes of under 256 MiB refuse some transactions that bcc03b26 sealed while no appeal was needed. With those large values, 128 MiB already failed at keys of 500 bytes.
With values of one byte, a tester (a model) saw keys of up to 550 bytes sealed with 128 MiB, and of 950 with 192 MiB, which is about a quarter above each limit. Where only some nodes are that small, the refusal took 20 to 25 s.
A backup's appeals may take 23 MiB in place of 8, and it passes them on once an epoch. Nodes of format 4 refuse the shortened parts, and had no room for so large an appeal anyway.
