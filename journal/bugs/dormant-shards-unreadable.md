# After a power cut without the sealers, clients cannot read dormant shards
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownANewClientReadsADormantShardAfterAPowerCutWithoutSealers`

**How it shows.** Three machines each have three nodes and a sealer. Nothing is read or written for 50 s, the power is cut, and two machines come back, so roots wait. Then 19 of 40 new `get` commands exit with 4, as `not_held`, until the sealers resume.
The members prove those records to curl and to `get --node`, at epoch 19 where the newest root is of 28. That showed in 3 runs of 3, and never if the shards were read every 4 s before the cut. It takes a shard with no keeper among its running members. No answer is wrong.

**Cause.** Dormant members store only one notice in 32. `Service.lastKnown` goes back to the epoch that they have, but not below the request's `min_epoch`. A client first gets the newest root that any node has heard of, and `rootLog.floor` then asks for an epoch at most two older.

**What would fix it.** A client that went below its floor would give up the rule that its reads never go back. So the members must prove their unchanged shard under the newer root, for which they need that epoch's commitments, and only the sealers have those. It was not tried.
