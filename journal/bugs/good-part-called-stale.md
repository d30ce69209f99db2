# A node with an older copy of a lost shard refused the right part, and logged that it was not the sealed shard
State: fixed
Kind: wrong answer
Found by: an independent tester of the operator's tools

**Cause.** A replica that is only behind first asks for changes, which the stand-in for a peer took for a request for values. And every failure, a full disk too, got the
log line on which the manual has the operator give up the registry.

**Fix.** The stand-in says that it knows of no changes, and the replica then fetches the pages that differ. That line is now only for a part that is damaged, or gives another commitment.

**Tests.** `TestAPartBringsAnOlderCopyUpToDate`, `TestOnlyAPartsOwnBytesGetItBlamed`. In the first case the shard now comes back.

**Cost.** None.
