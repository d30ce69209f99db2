# Refused writes pass a publisher's rate
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes

**How it showed.** A publisher with a rate of 10 offered 50,000 writes a second for 20 s. The nodes wrote 601 MB and used 41 s of CPU, against 3 MB and 3 s in the release before.

**Cause.** Each refusal was followed by a withdrawal, which was logged and replicated, and counted against no rate.

**Fix.** [Withdrawals](../withdrawals.md#why-they-were-taken-out) were taken out. No release had them.

**Test.** `TestARefusalSpendsNoID` holds that a refusal for the rate leaves no decision in the shard.

**Cost.** A dishonest primary can again [apply a write that it has called refused](refused-write-is-applied-later.md).
