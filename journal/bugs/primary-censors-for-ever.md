# A dishonest primary could drop writes and transactions for as long as it led
State: fixed
Kind: security
Found by: reading the code

**Cause.** Only a primary takes writes, so to its backups and the sealers a censored shard looked like an idle one.

**Fix.** [Appeals](../appeals.md), first for plain writes, and then for transactions and writes that keep history.

**What is not fixed.** A dishonest primary can still [apply a write that it has called refused](refused-write-is-applied-later.md).

**Tests.** `TestAPrimaryThatCensorsIsReplaced`, `TestAPrimaryThatCensorsATransactionLosesTheShard` and `TestAPrimaryThatCensorsAWriteThatKeepsHistoryLosesTheShard`, in the simulation.
