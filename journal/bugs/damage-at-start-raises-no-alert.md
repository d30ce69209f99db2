# A node that found its store damaged as it started repaired it without a word
State: fixed
Kind: broken promise
Found by: an independent tester of the manual

With half of its log of steps zeroed, a node looked as if it were only behind. It logged nothing, and `DataDamaged` did not fire.

A start now logs and counts a damaged table, a shard that fails to load, and a record that is lost before a segment's last append, which no
crash does. A log that has lost its end cannot be told from a crash by the store alone. So each checkpoint of the WAL notes which
batch the store has of each shard, and a start that finds less counts that too.

Test: `TestDamageThatAStartFindsIsCounted`. In the script the alert now fires.
Cost: the WAL has a new kind of record, with a few bytes for each shard at each checkpoint.

**It showed again at times.** A checkpoint notes the store as it begins, and may be a minute old. So the loss of later steps went unnoticed. The WAL now gets that record with every epoch's, which costs no fsync.
`TestStepsThatWereLostSinceTheLastCheckpointAreCounted` fails without that. Only a loss within the last epoch's steps can still pass for a crash.
