# A transaction was given up at a sound shard while another of its shards failed over
State: fixed
Kind: broken promise
Found by: "many transactions, while a primary dies" in `js/test/transactions.test.js`, beside busy loops
Test: `TestAPartOutlastsAnotherShardsChangeOfPrimary`, and its twin in that file

**How it showed.** Transactions that shared no key ended `refused: conflict` just as the new primary began to seal others.

**Cause.** A part's patience starts again when it first meets a change of primary. The other parts can only wait for that one, but theirs ran on, and the first part to run out ends the transaction.

**Fix.** All parts' patience starts again together, in Go and TypeScript.

**Cost.** A transaction one of whose shards stays down is refused only when that shard's part runs out of patience.
