# With every sealer down, a node that has restarted cannot prove epochs from before its restart
State: open
Kind: broken promise
Found by: an independent tester of the Go client

**How it showed.** After a rolling restart and the loss of all three sealers, `get`, `range` and `get --epoch` all exited with 4.

**Cause.** There were two. No node had the map, which is [fixed](no-reads-without-a-cached-map.md): latest reads now succeed. But a proof also needs the sealers' opening of the top
levels for its epoch. A node keeps those of the window only in memory, and asks a sealer for any from before its start.

**What is left.** `get --epoch` is refused, and never answered wrongly, until one sealer is back. A fix would store each epoch's openings, or fetch the window's after a start.
Neither has been tried.

**Test.** The tester's script, among the known issues.
