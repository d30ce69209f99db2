# A dishonest primary can apply a write that it has called refused
State: fixed
Kind: security
Found by: reading the code

**How it showed.** In the simulation a write was sealed 100 s after all three members had refused it.

**Cause.** To its backups, a primary that keeps a signed write looks like one that got it late. Only the end of the write's id bounded that, after about two minutes.
[We found no refusal that is both prompt and certain](../appeals.md#why-a-refusal-stays-a-nodes-word).

**What was tried.** [Withdrawals](../withdrawals.md) mended it while a backup was in reach. They gave wrong answers among honest nodes, and were taken out. That entry shows that [no design keeps all honest refusals](../withdrawals.md#what-no-design-can-do), and [what one that gives some up would cost](../withdrawals.md#what-a-true-refusal-would-cost).
Clients that [say `unknown` wherever they cannot know](../withdrawals.md#saying-unknown-instead) were built too. They lost the honest refusals for a dead shard and for a conflict, and still believed a false `condition_failed`.

**Fix.** [Outcomes are proven](../proven-outcomes.md). Each signature has a deadline that backups enforce, and a client reports `refused` only with a proof that the write is in no cut and can be in none. That takes about 18 s.
A released client signs no deadline, and so keeps the bound of two minutes.

Test: `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed`, in the simulation and with real processes. `TestAWriteThatAPrimaryCalledRefusedIsNotSealedAfterItsID` holds the bound without a deadline, and `TestATrueRefusalAndAFalseOneLookAlike` shows why some outcomes must be `unknown`.
