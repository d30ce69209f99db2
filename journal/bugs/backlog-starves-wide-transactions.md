# Under a lasting backlog, single commits waited until the load ended
State: fixed
Kind: broken promise
Found by: a model that tested [halved epochs](../halved-epochs.md), and saw waits of up to 196 s
Test: `TestATransactionOfManyLanesIsNotStarved`

**How it showed.** 12,000 senders committed transactions of four keys for two minutes, to four nodes that shared one core. The median took 12 s, and the slowest 122 s.
Those left the Go client only once the load had ended, and were then sealed in a few epochs.

**Cause.** The client holds a transaction back until all its nodes have room, in the queue of the first that has none. At the head of that queue it could find another node full,
and went to the end of that one's. Newer transactions, above all those of fewer nodes, kept passing it.

**Fix.** Each queue is in order of age, and the one with the oldest transaction is looked at first. The TypeScript client has no such queues. These are one run each, with the same number sealed:

| Seconds | Median | Nine in ten | 99 in 100 | Slowest |
|---|--:|--:|--:|--:|
| Before | 12 | 34 | 66 | 122 |
| After | 14 | 31 | 41 | 63 |

The slowest now left while the load lasted. A transaction still waits for its turn in a backlog, and longer if it needs more nodes.
To reserve room for it at all its nodes was not built, since one slow node would then hold up the others' transactions.

**Cost.** The queues are heaps.
