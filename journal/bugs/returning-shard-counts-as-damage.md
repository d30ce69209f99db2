# A shard that returns to a restarted node counts as damage to its disk
State: open
Kind: broken promise
Found by: an independent tester of the core

**How it shows.** A node deletes a shard that has left it, and restarts within a minute, just as it is given that shard again. It logs `the store is damaged` and counts that in
`damaged_replicas_total`, which is the condition of `DataDamaged`. Its disk is sound, and no record is harmed.

**Cause.** `logStored` in `internal/node/noticed.go` lists each stored shard at a checkpoint of the WAL, and `dropShards` logs nothing to take that back.
A start before the next checkpoint replays the list, and `noticeLoss` takes the deleted shard for a lost one.

**Test.** The script `store/returning-shard-counts-as-damage`.
