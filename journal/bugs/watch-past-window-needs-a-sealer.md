# With every sealer down, a watch that was away for longer than the window cannot resume
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** `range` proved a new value, but a watch whose state was 12 epochs old, with a window of 5, repeated `unavailable` and printed no change.
docs/faults.md says that reads continue, and that a sealer is needed only for an audit, a node's start, and after 24 days. `export` and `/tile/` need one too.

**Cause.** `Watcher.NextUpTo` (`client/watch.go`) fetches the signed root of the next epoch before it finds that the epoch has left the window. A node keeps only those of
provable epochs (`Service.Root` in `node/reads/roots.go`). `Watcher.next` in `js/src/watch.ts` reads alike. `Service.Tile` does not look in `data/past`, and `backup.Begin` needs every shard's commitment.

**Fix.** A node keeps each epoch's header beside [the log's hashes](returning-client-needs-a-sealer.md), for the same 1,048,576 epochs (`node/reads/pastheaders.go`). When no sealer answers, `Service.Root`
proves the header into the newest checkpoint, whose signatures it has. That is a form of signed root which every release accepts, so no client changed. `Service.Tile` serves hashes and entries from the disk first.
When the commitments are `unavailable`, an export takes the epoch's shards from the deeds in one short proof for each (`backup/shards.go`).

**Options.** Refusing the root as `outside_window` would have made a watch skip, but it calls a passing fault final, and `watch --until` would have given up on an epoch that it can reach.
Keeping every epoch's signatures takes about five times the room. An export that always asked the shards could not begin while one is down, so it asks a sealer first.

**Limits.** A node that missed an epoch just before the outage lacks the newest tile, and the client asks another. An export with an operator's credential tries for its pin for 30 s first.

**Test.** `TestOldRootsAndTilesWithoutSealers` and `TestAWatchResumesAndAnExportIsMadeWithoutSealers`. The tester's script and its control pass. After a restart of every node, with the sealers paused,
the watchers of this program, of 4e21f80 and of TypeScript each resumed with no retry.

**Cost.** Up to 48 MiB more of disk in 4,100 files, which are read once after each start, and one more write of up to 10 KiB in each epoch. A node or sealer keeps up to 4,096 headers in memory.
