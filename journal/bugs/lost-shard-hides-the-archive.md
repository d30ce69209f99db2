# While a shard was lost, its newest archived epochs were refused
State: fixed
Kind: broken promise
Found by: a tester of the operator's tools (a model), on real processes
Test: `TestReadersOfThePastAreSentToTheArchivesThatHaveIt`

**How it showed.** A shard had lost all three disks. `get --epoch` and `export --epoch` failed with `recovering` for every archived epoch that was still in the window, though the archive proved them to curl. The last whole epoch was among those.

**Cause.** A replica that lacked an epoch named the archives, and one that was recovering did not.

**Fix.** Both name them, after the other holders.
