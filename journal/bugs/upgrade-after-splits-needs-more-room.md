# After many splits the upgrade from v0.1.0 needs several times the store's size free
State: open
Kind: broken promise
Found by: an independent tester of the commands' fixes

**How it showed.** A node with 742 MiB of data, a pin from before 80 splits, and 1,172 MiB free refused every start, and asked for 3,167 MiB. It loses nothing, and v0.1.0 can still start on it.

**Cause.** The halves of a split shared their rows in v0.1.0. The conversion gives each shard its own copy of every range that it had at a kept epoch.

**What is left.** [The first case](upgrade-needs-more-room.md) was cured by deleting dead tables first. This one needs shards that share rows in today's store, which is a change of format and has not been tried.

**Test.** The tester's script, among the known issues.
