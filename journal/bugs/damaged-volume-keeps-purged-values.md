# A volume that can never be copied whole keeps its purged values on disk
State: open
Kind: broken promise
Found by: a reviewer (a model), in [an audit](../audit-of-the-tests.md#after-100e523a)
Test: `TestKnownAPurgeReachesADamagedVolume`

**How it shows.** An only archive loses a volume's index, and the object of epoch 6. A purge then lets the epochs before 4 expire. The archive copies what it can, and refuses the purged epochs to readers.
But a value that epoch 2 deleted stays in the damaged volume's objects, which may be in a bucket, until that volume's last epoch has expired too.

**Cause.** A damaged volume is deleted only when sound ones have all that it has of the epochs that are due. Here one shard is lost from epoch 6 on, so that never happens.
Its purged objects cannot go by themselves, since the later ones have only changes. If the lost epoch is the first after another volume, whose epochs have all expired, that volume stays too.

**What a fix needs.** The copy would have to keep the sound pages of a shard that is not whole. Deleting the volume without that would lose records that can still be proven.

**A wider case is fixed.** For a while the volume before the damaged one also stayed when it had been copied without its purged epochs. It was kept as a base for the damaged one's copy, for which its own copy does as well.
No release had that. `TestAPurgeReachesTheVolumeBeforeADamagedOne` covers it.
