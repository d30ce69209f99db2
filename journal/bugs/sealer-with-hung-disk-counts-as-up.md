# A sealer whose disk hung stayed ready and up, so replacing another was allowed and stopped all roots
State: fixed
Kind: hang
Found by: an independent tester of the sealers

**How it showed.** With every fsync of one follower hanging, `ready` succeeded and `status` said 3 of 3. Replacing the other follower ended all sealing.

**Cause.** Both went by replies to heartbeats, which need no disk.

**Fix.** A sealer that has lacked for 4 s an epoch that another has is not ready, and `status` and `cluster_sealers_down` count it as down. Nor is one ready whose
archive has been writing for 10 s. The leader still resigns only by silence, since a stricter measure there would cause elections under load.
A replacement [asks for newer evidence](second-replacement-passes-the-guard.md) still.

**Test.** `TestSealerWithHungDiskIsNeitherReadyNorUp`. On the real programs `ready` now fails, the replacement exits with 4, and roots go on.

**Cost.** None beyond that of the guard.
