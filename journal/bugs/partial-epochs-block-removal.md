# An archive that lacks a shard in some epoch can never be removed
State: fixed
Kind: broken promise
Found by: a model, from a test that failed on a busy machine

**How it showed.** `remove` said for two minutes that only archive-1 had epochs 75 to 83. Both archives had them, and both lacked shard 3.

**Cause.** The others had to be whole in every epoch that it kept, even where it was not whole itself.

**Fix.** An archive vouches for such an epoch once all the others have said that they lack the same shards.

**Cost.** One request for each lacking shard and epoch, during a removal; not measured. It needs format 5.

**Test.** `TestAShardThatNoArchiveHasHoldsUpNoRemoval` and `TestAnArchiveVouchesForAPartialEpochOnlyIfNoOtherHasMore`.
