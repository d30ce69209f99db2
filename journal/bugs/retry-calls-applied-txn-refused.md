# A retry calls an applied transaction refused
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes

**How it showed.** A transaction over two shards ended `unknown` while its withdrawal was under way. Retries under that id said `sealed` twice and then `condition_failed`, with both records present.

**Cause.** The id was withdrawn at one shard, and the transaction was sealed under the next id. The other shard still tried the old id's part, whose condition failed on the transaction's own record.

**Fix.** [Withdrawals](../withdrawals.md#why-they-were-taken-out) were taken out. No release had them.

**Test.** `TestARefusalSpendsNoID` holds that a refusal gives no second id. It uses plain writes.

**Cost.** A dishonest primary can again [apply a write that it has called refused](refused-write-is-applied-later.md).
