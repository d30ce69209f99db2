# After a full stop no root comes, if a node returns from its first folder and the first sealers have all been replaced
State: fixed
Kind: hang
Found by: an independent tester of the core, with recorded histories
Test: `TestStatusSaysWhatSealingWaitsFor`, `TestTheWordThatKeepersAreLostCoversOnlyThoseNamed`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** The nodes were stopped a few seconds before the sealers, and one machine was given its first folder, as the manual says for a lost one. With every machine up, the leader
waited for that node, and the node dialled the sealers that were gone. Nothing was sealed, and a new client could not write.

**Cause.** Each waits for the other. The roll call needs every node, and this one needs an [introduction](first-folder-after-sealers-replaced.md). `strangers` (`daemon/introduce.go`) takes whom to visit from a
`StatusRequest`, which `Sealer.Answer` refuses until a root is shown. During a roll call `mayShow` allows that only if some node has the newest root, and none has if the sealers stopped last.

**Fix.** `strangers` asks `Sealer.Missing`, which needs a leader and no root. The roll call and what it withholds are unchanged.

**Test.** `TestALeaderNamesTheNodesThatItsRollCallMisses`. On the real programs writes are sealed again.

**Cost.** None.
