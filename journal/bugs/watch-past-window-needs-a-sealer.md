# With every sealer down, a watch that was away for longer than the window cannot resume
State: open
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** `range` proved a new value, but a watch whose state was 12 epochs old, with a window of 5, repeated `unavailable` and printed no change.
docs/faults.md says that reads continue, and that a sealer is needed only for an audit, a node's start, and after 24 days. `export` and `/tile/` need one too.

**Cause.** `Watcher.NextUpTo` (`client/watch.go`) fetches the signed root of the next epoch before it finds that the epoch has left the window. A node keeps only those of
provable epochs (`Service.Root` in `node/reads/roots.go`). `Watcher.next` in `js/src/watch.ts` reads alike. `Service.Tile` does not look in `data/past`, and `backup.Begin` needs every shard's commitment.

**Test.** The tester's script, among the known issues. In the control the sealers stay up.
