# A shard that returns to a restarted node counts as damage to its disk
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** A node deletes a shard that has left it, and restarts within a minute, just as it is given that shard again. It logs `the store is damaged` and counts that in
`damaged_replicas_total`, which is the condition of `DataDamaged`. Its disk is sound, and no record is harmed.

**Cause.** `logStored` in `internal/node/noticed.go` lists each stored shard at a checkpoint of the WAL, and `dropShards` logs nothing to take that back.
A start before the next checkpoint replays the list, and `noticeLoss` takes the deleted shard for a lost one.

**Fix.** A node that deletes a shard logs that it has stored none of it, in a record of the same kind. `dropStale`, with which a full node gives up a stale copy, had the same mistake and does so too.
The deletion does not wait for that record, since it may be what makes room for it. A crash between the two can still give the false warning.

**Cost.** A few bytes of WAL for each deleted shard.

**Test.** `TestAShardThatWasDeletedAndReturnsIsNoDamage` and `TestAStaleCopyThatWasGivenUpIsNoDamage`. `TestDamageThatAStartFindsIsCounted` shows that real losses still count.
