# Large transactions that wait for a dead shard hold up their client's other transactions
State: fixed
Kind: broken promise
Found by: an independent tester of transactions

**How it showed.** On nine nodes, one shard's members were paused. A Go client sent eight transactions a second, each with a key in that shard and 1 MB in a healthy one.
Its transactions on other shards took up to about 15 s. Its plain writes were not delayed. With parts of 100 bytes, at 2,000 a second, the other transactions took at most 4 s.

**Cause.** All of a client's parts for one node share that node's credit, and a part keeps its share for as long as it waits for its partners. The Go client
[holds a transaction back](../transaction-clients.md#clients) once a shard has failed for 3 s, but by then the earlier ones have the credit.
The TypeScript client shares credit in the same way, and holds nothing back for a shard that is down. That is by reading; it was not measured.

**Fix.** Parts of 16 KiB or more take their turns apart: on a stream of their own in Go, in their own queue and requests in TypeScript, and with their own account and share of a batch at the node.
In Go, a transaction's small parts go with a large one that it has for the same node.
Other large transactions [pass them on a spare lane](large-parts-wait-behind-large-ones.md).

**Tests.** `TestALargePartThatWaitsHoldsUpNoOtherTransaction` on the Go client's fakes, and "large transactions that wait hold up no small one" in TypeScript.
