# A former holder that must stay holds up the shard's other releases
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In the simulation, a former holder stays for a pin. A node that is listed as leaving after it, and that no epoch needs, is never released.
Its `drain` would wait for as long as the pin lasts. Nothing is lost. It was not run on the real programs.

**Cause.** `release` in `internal/sealer/plan.go` tried only the first leaving holder. That did while holders could go in the order in which they had left.
One that is listed again, or that stays for a scarce copy, breaks that order.

**Fix.** It releases the first holder that may go. That is still one for each shard and seal, since two may count on each other's copies.

**Test.** `TestAFormerHolderThatStaysHoldsUpNoOther`.
