# Once no sealer had one old root, a new disk fetched no later one, so changing disks in turn lost the whole history
State: fixed
Kind: lost data
Found by: an independent tester of suspected losses

**How it showed.** Six bytes of epoch 5's header were overwritten on all three sealers. After each had been given a new disk, none of ten later roots was served.

**Cause.** The backfill always began at the first hole, and could check a root only with every hash before it.

**Fix.** A sealer now offers whichever parts it has of each epoch: header, hashes, signatures. Where the header and the log before it are known, the hashes
are computed and the signatures checked, as before. Where they are not, the remains are copied on the other sealer's word, since later epochs are proven by
them. Sending each root with its inclusion proof was considered; it loses the leaf of an odd epoch, which consistency proofs need. What every sealer
lacks is logged and counted in `sealer_lost`, and does not keep a sealer from being ready. See also [the design of readiness](ready-before-the-root-log-is-back.md).

**Test.** `TestRootThatAllHaveLostCostsNoOther`. On the real programs all ten later roots are now served.

**Cost.** About 70 more bytes for each root that is fetched.
