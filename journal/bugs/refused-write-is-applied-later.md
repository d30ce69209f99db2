# A dishonest primary can apply a write that it has called refused
State: open
Kind: security
Found by: reading the code

**How it showed.** In the simulation a write was sealed 100 s after all three members had refused it.

**Cause.** To its backups, a primary that keeps a signed write looks like one that got it late. Only the end of the write's id bounds that, after about two minutes.
[We found no refusal that is both prompt and certain](../appeals.md#why-a-refusal-stays-a-nodes-word), so the threat model states the limit.

**What was tried.** [Withdrawals](../withdrawals.md) mended it while a backup was in reach. They gave wrong answers among honest nodes, and were taken out. That entry shows [why no one other way is enough](../withdrawals.md#why-none-of-the-other-ways-is-enough-alone), and names the four parts that a whole fix needs.
A write that the backups take on appeal is not reported as refused, but a client appeals only one at a time.

**Tests.** `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` is expected to fail. `TestAWriteThatAPrimaryCalledRefusedIsNotSealedAfterItsID` holds the bound.
