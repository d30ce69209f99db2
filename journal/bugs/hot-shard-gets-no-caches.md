# No cache answered for a hot shard within ten seconds
State: not reproduced
Kind: broken promise
Found by: [the recorder](../independent-record.md#the-runs), in three rounds of eleven

**What was tried.** `research/record/run.sh -duration 150s -rate 15 -txns 2 -rounds hot -seed 3` had eight such rounds and 24 faults. Caches gave 619 to 974 answers in each. That was after [the changes to when a shard gets caches](../stalling-caches.md#a-flood-or-a-backlog), and we did not run the older program beside it.

**The likeliest cause.** The recorder's five nodes shared four busy cores, so they counted as full, and a shard then needed a whole epoch of many reads. A sudden flood no longer does, which `TestASuddenFloodGetsCachesAtOnceOnFullMachines` shows.
