# A returning archive asked only an epoch's former holders, and lost epochs that the present ones had
State: fixed
Kind: lost data
Found by: a tester of the operator's tools (a model)
Test: `TestAnArchiveIsToldWhoHasJoinedAShardSince`

**How it showed.** While the only archive was down, a shard's three nodes were replaced one at a time, and the new members copied the held epochs. The archive returned within the hold, called only the removed nodes, and was left with a gap.

**Cause.** The sealers named the holders as of the epoch, and later ones [only for an absorbed shard](archive-misses-later-holders.md). Since scarce epochs are copied, any later holder may have them, and `remove` counts those.

**Fix.** The answer to an archive also lists each shard's present holders, with their addresses. They come after those of the epoch, in a list that archives of bcc03b26 ask too.

**Cost.** A few bytes for each shard that has moved since.
