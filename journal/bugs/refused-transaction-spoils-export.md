# After a refused transaction, an export could not bring back a shard that nobody had written
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools, which is a model

**How it showed.** Transactions left a page overfull. After an export, one that would have written that page was refused by a check in another shard. The root changed.
The shard then lost its three replicas, and its part was rejected, in 3 runs of 3.

**Cause.** A batch split and merged the pages that its parts would write, whether or not any was taken, or changed a record. So did writes under a kept prefix.

**Fix.** The batch moves no page. Offers are worked out on the arranged pages, and the arranging is a delta of its own, which the sealers add only with an offer that changes a record (T3).
[The alternatives](../pages-of-an-export.md) are in their own entry.

**Test.** `TestT3OnlyATransactionThatChangesARecordChangesTheCommitment` in the simulation, and `TestT3PartsThatChangeNoRecordMoveNoPage`.

**Cost.** It needs format 5, in which offers have one more field. Batches of format 4 are applied as before. A member arranges twice, once to offer and once to take, and may have to read the old page from its disk for the second. The time was not measured.
