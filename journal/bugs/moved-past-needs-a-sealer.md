# With every sealer down, forward=1 and a front refuse epochs from before a shard moved and split
State: open
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** A shard moved to three other nodes and split. Without sealers, its former holders still proved an earlier epoch, but the three new ones refused it
as `unavailable`, also with `forward=1`. So `get --epoch` through a front of those nodes exited with 4. With the sealers up, all six answered.

**Cause.** A new holder's `data/past` lacks the epochs from before it had the shard, since `keepEpochs` (`node/reads/pastcuts.go`) takes a file for whole whichever shards it has.
`fetchCut` then fails, and its refusal names no former holder: the upper half of a split inherits none, and only a sealer knows them ([as before](forward-misses-former-holders.md)).

**Test.** The tester's script, among the known issues. In the control the sealers stay up.
