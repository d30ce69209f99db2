# A dishonest primary could let through only the transactions that are appealed
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In the simulation a primary put each transaction in its batches, and hid its offers from the sealers until the client appealed. After five minutes it still led, and all 22 transactions had needed an appeal.
R21 says that such a primary loses the shard. No answer is wrong: each transaction is sealed, or proven refused. But a client appeals only one at a time, so most of a busy publisher's are refused. Writes that keep history go the same way, and plain writes are not affected.

**Cause.** An appeal [did not count](../succession.md#which-appeals-count) if its part had been in a batch, since the client appeals to all a transaction's shards and only one of them is at fault. A backup could not see whether the sealers got the primary's offers.
By reading, a primary with a publisher's help got the same excuse by keeping its batches crowded.

**Fix.** A backup that watches a primary asks the leading sealer what each seal had of the shard. A part excuses its primary only if it [had its chance](../succession.md#what-a-chance-is-for-a-part), and a crowd only for those who had their share of it.
The same work found that honest primaries lost their shards under a lasting backlog, which they no longer do.

A censor [with an accomplice](accomplice-excuses-a-censor.md) could still get an excuse, which now only buys it time.

Test: `TestAPrimaryThatOffersOnlyAppealedTransactionsLosesTheShard`, `TestOnlyThePrimaryThatStallsTransactionsLosesItsShard` and `TestAppealsFromABacklogMoveNoShard`.
