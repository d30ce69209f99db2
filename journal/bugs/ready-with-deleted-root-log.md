# A running sealer whose root log was deleted stayed ready, and old roots were lost at the next restart
State: fixed
Kind: lost data
Found by: an independent tester of restarts

**How it showed.** `data/roots` was deleted under each running sealer in turn, and `ready` passed each time. After a restart no sealer had the old roots.

**Cause.** The root log's files are opened once. Every check and sync went through those descriptors, and nothing looked at the names.

**Fix** (`archive.CheckNames`). Each round of the backfill, about one a second, checks that each name leads to a file of the size that the descriptor shows, as the
sealers' log does. Otherwise the sealer exits, and its next start fetches the roots before it is ready. Shard tables are read by name, and their scrub already saw a deletion.

**Test.** `TestRootLogThatLosesItsNameIsFetchedAgain`. In the rerun the root of epoch 1 was still served.

**Cost.** Nine `stat` calls a round.
