# The old sealers never stop if the bucket missed their last succession
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestTheOldSealersStopThoughTheBackupMissedASuccession`

**How it showed.** A sealer was replaced while the archive was down, and the registry was then recovered. The old cluster came back with its archive, and 140 s later still acknowledged writes in lost epochs.

**Cause.** The hand-over and the replacement were both succession 1. The archive and the sealers checked the hand-over under their own chain, and took the difference for damage.

**Fix.** They check it from the founding key. [A hand-over that branches](../ending-the-old-cluster.md#branches) stops the sealers if most of the keys that are still appointed have signed it, or if their own archive has found it in the bucket.
