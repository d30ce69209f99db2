# A new archive that restarted while a shard was silent lost that shard's epochs
State: fixed
Kind: lost data
Found by: a tester of the operator's tools (a model), on real processes
Test: `TestARestartStillAwaitsAShardThatANewArchiveHasNeverHad`

**How it showed.** A new archive could not reach one shard, and went on without it. After a restart it no longer held the window for that shard, and had a gap for good, though the hold was an hour.

**Cause.** A start finds what it still awaits by going back from the newest epoch to one that has the keys. If it came to the volume's first epoch instead, it reported nothing.

**Fix.** The search takes the time before the volume as an epoch that lacks nothing, so such an absence begins with the first epoch.
