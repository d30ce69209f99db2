# An archive that copied from a damaged one never got the sound epochs after the damage
State: fixed
Kind: broken promise
Found by: a model that tested the archives

**How it showed.** One archive had a flipped bit in a record of epochs 6 to 11, and the other lost its disk. That one ended with a gap from 6 to 16, and a second round left the same gap. It did not take the sound shard of epochs 6 to 11 either.

**Cause.** After an epoch failed, the filler passed over 1, 3, 7 and more epochs, and so overshot the damage. Nothing went back, and each round tried the same epochs.
It also went on without a shard only if no archive reported the epoch as whole, which a damaged one does.

**Fix.** After 20 failures the filler stores such an epoch without the shards that failed, tries them once at each later epoch, and comes back for them in each round. It does so only outside the window and if no volume has the epoch, so later rounds make no second copy.
Where it still has to leap, it never passes a gap's last epoch, and after a success it goes back over its last leap. The leaps are random, so sound epochs between two failed tries get a chance in each round. A round no longer starts over in the middle of a try.
Trying every epoch would be simpler, but each try can cost a copy of all shards. [One case is open](partial-rotten-epochs-not-copied.md).

**Test.** `TestARottenRecordCostsACopyOnlyItsShardWhileItLived`, `TestTheFillerGoesBackForSoundEpochsThatItPassedOver`.

**Cost.** A round makes more tries, and each time that going back succeeds it starts a volume, with a copy of all shards. A shard that was given up is checked again at each epoch, and meanwhile its volume is not ended for its size. None of this was measured. No format changed.
