# One repeated write stopped all writes to a shard that had a quorum for 11 s
State: fixed
Kind: hang
Found by: an independent tester of the clients' record

It has the cause, the fix and the test of [old-id-stalls-shard](old-id-stalls-shard.md). In the rerun new writes were sealed throughout.
