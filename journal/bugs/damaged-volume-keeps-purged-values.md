# A volume that can never be copied whole kept its purged values on disk
State: fixed
Kind: broken promise
Found by: a reviewer (a model), in [an audit](../audit-of-the-tests.md#after-100e523a)
Test: `TestAPurgeReachesADamagedVolumeAndCostsNoProof`

**How it showed.** An only archive lost a volume's index, and the object of epoch 6. A purge then let the epochs before 4 expire. The archive copied what it could, and refused the purged epochs to readers.
But a value that epoch 2 had deleted stayed in the damaged volume's objects, which may be in a bucket, until that volume's last epoch had expired too.

**Cause.** A damaged volume was deleted only when sound ones had all that it had of the epochs that were due. Here one shard was lost from epoch 6 on, so that never happened.

**Fix.** What is left of such shards is copied into [remnants](../buckets.md#remnants), and the volume is deleted.

**A second cause.** The sound copy, which lacks that shard, could not be copied for a purge either. The filler saw no gain in an epoch whose shards it already had, though that volume was to go.

**A wider case is fixed.** For a while the volume before the damaged one also stayed when it had been copied without its purged epochs. It was kept as a base for the damaged one's copy, for which its own copy does as well.
No release had that. `TestAPurgeReachesTheVolumeBeforeADamagedOne` covers it.

A purge [still waits for a lasting fault to end](purge-waits-for-a-fault-to-end.md), which is a bug of its own.
