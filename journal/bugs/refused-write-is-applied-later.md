# A dishonest primary can apply a write that it has called refused
State: open
Kind: security
Found by: reading the code

**How it showed.** In the simulation a write was sealed 100 s after all three members had refused it.

**Cause.** To its backups, a primary that keeps a signed write looks like one that got it late. Only the end of the write's id bounds that, after about two minutes.
[We found no refusal that is both prompt and certain](../appeals.md#why-a-refusal-stays-a-nodes-word), so the threat model states the limit.

**What was tried.** [Withdrawals](../withdrawals.md) mended it while a backup was in reach. They gave wrong answers among honest nodes, and were taken out. That entry shows that [no design keeps all honest refusals](../withdrawals.md#what-no-design-can-do), and [what one that gives some up would cost](../withdrawals.md#what-a-true-refusal-would-cost).
Clients that [say `unknown` wherever they cannot know](../withdrawals.md#saying-unknown-instead) were built too. They lost the honest refusals for a dead shard and for a conflict, and still believed a false `condition_failed`.
A write that the backups take on appeal is not reported as refused, but a client appeals only one at a time.

**Tests.** `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed` is expected to fail. `TestAWriteThatAPrimaryCalledRefusedIsNotSealedAfterItsID` holds the bound, and `TestATrueRefusalAndAFalseOneLookAlike` runs the argument.
