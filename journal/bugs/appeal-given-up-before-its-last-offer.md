# A backup called an appealed transaction refused, and the next epoch took it
State: fixed
Kind: wrong answer
Found by: a tester (a model), with `TestHistorySeeds -offbeats -seed 9214`
Test: `TestAnAppealedPartIsNotGivenUpWhileADatedOfferMayTakeIt`

**How it showed.** A backup answered an appeal with `conflict` in epoch 48, and epoch 49 applied the transaction. No other attempt at that part was told so, which breaks T9.
Clients that believe only proofs were safe. One that takes a node's word could have reported a refusal.

**Cause.** The backup lets the primary use its copy in batches that are judged before some epoch, and took that epoch for the last that could apply it.
Since [slow offers have a date](../one-commitment.md), a batch can be taken two epochs after it was judged. No release had that, and most seeded runs have beats too short for it.

**Fix.** The backup waits for the last epoch for which such a batch can be dated. We did not have the primary leave the copy out, since a slow one that is an epoch ahead would then look like a censor.
