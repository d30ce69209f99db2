# The sound shards of an epoch that was both partial and damaged were not copied
State: fixed
Kind: broken promise
Found by: a model that fixed [the filler's leaps](filler-skips-sound-epochs.md)

**How it showed.** In a unit test, the only archive lacked one shard at some epochs, and had a flipped bit in a second. A new archive took nothing of those epochs, though the other shards were sound.
For the same reason, two sound archives that lacked different shards of an epoch never completed each other.

**Cause.** Reports say which epochs are partial, but not which shards they lack. So the filler never came back to an epoch that was partial everywhere, and dared not store one without a damaged shard.

**Fix.** Once it has nothing else to copy, the filler asks each other archive about the shards that it lacks. It stores an epoch again whenever that gains a shard.

**Test.** `TestSoundShardsAreCopiedOfAnEpochThatIsBothPartialAndRotten`, `TestArchivesThatLackDifferentShardsOfAnEpochCompleteEachOther`.

**Cost.** After each start, one small request to each other archive for each shard and epoch that is lacked. No format changed. The time was not measured.
