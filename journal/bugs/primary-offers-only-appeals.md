# A dishonest primary can let through only the transactions that are appealed
State: open
Kind: broken promise
Found by: reading the code

**How it showed.** In the simulation a primary put each transaction in its batches, and hid its offers from the sealers until the client appealed. After five minutes it still led, and all 22 transactions had needed an appeal.
R21 says that such a primary loses the shard. No answer is wrong: each transaction is sealed, or proven refused. But a client appeals only one at a time, so most of a busy publisher's are refused. Writes that keep history go the same way, and plain writes are not affected.

**Cause.** An appeal [does not count](../succession.md#which-appeals-count) if its part had been in a batch, since the client appeals to all a transaction's shards and only one of them is at fault. A backup cannot see whether the sealers got the primary's offers.
By reading, a primary with a publisher's help gets the same excuse by keeping its batches crowded.

**What might mend it.** The sealers could tell backups whether they had a cut's offers, and a part could excuse its primary only if it was offered at two seals in a row, or waited for a key. That would leave the crowded batches, and was not built.

Test: `TestAPrimaryThatOffersOnlyAppealedTransactionsLosesTheShard` is expected to fail.
