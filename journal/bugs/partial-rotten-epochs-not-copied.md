# The sound shards of an epoch that is both partial and damaged are not copied
State: open
Kind: broken promise
Found by: a model that fixed [the filler's leaps](filler-skips-sound-epochs.md)

**How it showed.** In a unit test, the only archive lacks one shard at some epochs, and has a flipped bit in a second. A new archive takes nothing of those epochs, though the other shards are sound. The damaged archive still serves them.

**Cause.** Reports say which epochs are partial, but not which shards they lack. Had the filler stored the epoch without the damaged shard, it could not tell later that another archive has more, and would never come back. So it leaves the epoch as a gap, and tries it again in later rounds.

**Fix.** None yet. The filler could ask the other archives for each shard that it lacks of an epoch that is partial everywhere.

**Test.** `TestSoundShardsAreCopiedOfAnEpochThatIsBothPartialAndRotten`, marked as known.
