# An epoch whose index and whole object are lost costs the later epochs of other shards
State: fixed
Kind: lost data
Found by: a developer (a model), while fixing [a wider bug](twice-damaged-epoch-costs-sound-records.md)
Test: `TestALostTableAndAnObjectCutShortCostNoOtherShard`, `TestACopyGoesOnBeyondALostEpochWithTheShardsThatItDidNotChange`, `TestPartsAreOfUseWithoutTheirSegment`, `TestDamageCostsOnlyThePiecesThatItTouches`

**How it showed.** An only archive loses a table of its index, and the object of one epoch is missing or cut short. It then refuses the volume's later epochs, even of shards that the lost epoch did not change. No answer is wrong, and the damaged volume is reported and kept.

**Cause.** A damaged object gives its sound rows only while it can be decoded. A wrong length, or a zeroed sector across one, costs the whole blob or segment. The copy then has no base for the next epoch, and objects have only changes.

The copy also never went on without a shard that a damaged volume claimed to have, and gave up at the first fault in an expired epoch. Small volumes hid both, since readers were served by a replay.

**Fix.** [Objects are made of pieces, and the copy bridges lost epochs](../buckets.md#beyond-a-lost-epoch). A shard that has lost a write in every copy [still cannot be proven](twice-lost-write-costs-its-shard.md) from then to the volume's end.
