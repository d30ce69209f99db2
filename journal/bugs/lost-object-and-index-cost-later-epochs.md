# An epoch whose index and whole object are lost costs the later epochs of other shards
State: open
Kind: lost data
Found by: a developer (a model), while fixing [a wider bug](twice-damaged-epoch-costs-sound-records.md)
Test: `TestALostTableAndAnObjectCutShortCostNoOtherShard`

**How it shows.** An only archive loses a table of its index, and the object of one epoch is missing or cut short. It then refuses the volume's later epochs, even of shards that the lost epoch did not change. No answer is wrong, and the damaged volume is reported and kept.

**Cause.** A damaged object gives its sound rows only while it can be decoded. A wrong length, or a zeroed sector across one, costs the whole blob or segment. The copy then has no base for the next epoch, and objects have only changes.

**What a fix needs.** The copy could step over the lost epoch, and keep each shard whose page list and pages still fit the next signed root. Segments also need marks from which decoding can go on after a wrong length.
