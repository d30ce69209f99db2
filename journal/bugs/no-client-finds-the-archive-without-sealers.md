# After a power cut without sealers, clients found no archive
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestANodeThatStartsWithoutSealersStillNamesTheArchives`

**How it showed.** After a power cut everywhere the sealers stayed down, and the archive was started with `--lost`. It served curl, but `get --epoch`, `export` and `audit` failed with "asking a sealer".

**Cause.** Nodes had the list of archives only in memory.

**Fix.** A node writes the list beside its map whenever `KeepArchives` has fetched it. If no sealer answers and memory has none, readers of the past are referred by that file. It may be of any age, so it never makes a node say that an epoch is gone.

**Cost.** Each node of a registry with archives writes one small file, at most once a minute.
