# A retry calls an applied write withdrawn
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes

**How it showed.** A write was withdrawn, and a retry sealed it under the next id. A second retry, which reached the primary but neither backup, said `refused`.

**Cause.** With no backup in reach the client let the primary's `withdrawn` stand, though that said nothing about the next id.

**Fix.** [Withdrawals](../withdrawals.md#why-they-were-taken-out) were taken out. No release had them.

**Test.** `TestARefusalSpendsNoID` holds that a refusal gives no second id.

**Cost.** A dishonest primary can again [apply a write that it has called refused](refused-write-is-applied-later.md).
