# With every sealer silent, a few readers of old roots make `export` fail as `overloaded`
State: fixed
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** Five sealers were paused. Each of three nodes had four readers of an old root, who asked up to five times a second and were all answered. Of eight exports four exited with 4:
`too many reads are waiting for a sealer`. Every shard was served, and [the manual](../../docs/backups.md) says that an export then begins.

**Cause.** `ask` (`node/reads/ask.go`) gives up after 0.5 s, but its request goes on through every silent sealer in turn, and keeps one of the `maxAsking` places all that time. So a few readers fill them,
though the node answers those from its own disk. `Commitments` is then refused as `overloaded`, and `fetchManifest` (`tools/backup/shards.go`) asks the shards only after `unavailable`.
The watchers' slower way is taken on the same condition, which was not tried.

**Fix.** A node that has found the sealers silent says `unavailable` when the places are full, which also sends watchers the slower way. In the first 6 s it cannot know, so an export asks the shards after `overloaded` too.
In the script all 8 exports are now made, where 6 failed. The TypeScript client has no export.

**Cost.** An export from overloaded nodes asks for one more short range of each shard.

**Test.** `TestRequestsLeftWithSilentSealersAreNoOverload` and `TestAnExportIsMadeWhenNodesAreTooBusyToListTheShards`.
