# With every sealer down, forward=1 and a front refuse epochs from before a shard moved and split
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** A shard moved to three other nodes and split. Without sealers, its former holders still proved an earlier epoch, but the three new ones refused it
as `unavailable`, also with `forward=1`. So `get --epoch` through a front of those nodes exited with 4. With the sealers up, all six answered.

**Cause.** A new holder's `data/past` lacks the epochs from before it had the shard, since `keepEpochs` (`node/reads/pastcuts.go`) takes a file for whole whichever shards it has.
`fetchCut` then fails, and its refusal names no former holder: the upper half of a split inherits none, and only a sealer knows them ([as before](forward-misses-former-holders.md)).

**Fix.** A refusal that cannot get the former holders from a sealer names the likely ones (`likelyHolders` in `node/reads/former.go`): those who have left the node's shards at and below the key, nearest first.
Both halves of a split start with the same holders, who hear of the lower half for as long as the window has an earlier epoch, so the referrals lead to a holder. For a pin before the window
it first names the members of the shards that the key may have split from, which it tells by their lower numbers. Nothing new is stored.

**Options.** Fetching the window's epochs after each move would cost the sealers 150 sums of all shards, and would still miss a move just before the outage.

**Limits.** A refusal names 12 nodes and a read asks 24, so very many moves around one key within one window can hide a holder, so [the sealers now name the former holders](../former-holders.md), and only the guess for pins is left.
A shard may also have [a lower number than its parent](pin-referrals-assume-rising-numbers.md).

**Test.** `TestWithoutSealersARefusalLeadsToWhoHadTheKeyBeforeASplit` and `TestWithoutSealersARefusalLeadsToWhoKeepsAPinFromBeforeASplit`. The tester's script and its control pass.
After splits, a move, more splits and a second move on nine nodes, with the sealer paused, `forward=1` failed 9 of 13 times before, and 0 of 197 with this and [the shorter wait](paused-sealers-stop-a-watch.md).

**Cost.** None while a sealer answers.
