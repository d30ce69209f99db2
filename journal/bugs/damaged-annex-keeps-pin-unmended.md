# If two pins need one damaged annex, the earlier is never mended, and its node never becomes ready
State: fixed
Kind: broken promise
Found by: an independent tester of the store's fixes

**How it showed.** After damage to the first sector of an annex, a node mended the later of two pins only. Its peers still proved both.

**Cause.** The backfill of the earlier pin reads the next version, to keep its own rows from showing there. It gave up if that read left any block out. An annex is never folded, so the next
version went on asking for the damaged one after it had been mended. A table with a bad sector did the same.

**Fix.** A page of the next version that lacks a block is compared with its digest, and is used if it matches. If it does not, the backfill lets go of that version. It used to keep it from being
pruned, so a damaged epoch of the window would have held a pin up for good.

The test showed one more: a mended row that a fold had moved to a new annex lost to the damaged row of the same batch in the older annex, until the next start. The newest annex now comes first.

**Test.** `TestEveryPinIsMendedBesideADamagedAnnex` and `TestAPinIsCopiedAroundBadSectors`. The tester's script and its control pass.

**Cost.** A backfill reads the next version's page list. A pin is still mended only after the next one is, if both are damaged in one page.
