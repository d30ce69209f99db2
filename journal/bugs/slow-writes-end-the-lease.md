# An archive refused reads while its disk's writes hung
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestADiskWhoseWritesHangStopsNoReads`

**How it showed.** In a test, an archive's fsyncs hung while its reads worked and all sealers answered. After 10 seconds it refused every read, and said that it reached no sealers. Fsyncs of 3 seconds on a real process did no harm.

**Cause.** The round that renews the lease wrote each new statement to the disk before it counted the answer.

**Fix.** Another routine writes the statements. A lease needs nothing on the disk, since a restart ends it. `retain` is still shown only a statement that has been written.
