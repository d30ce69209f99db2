# `serve` and `ready` passed over a node whose volume was not mounted, so a rolling restart took every node down
State: fixed
Kind: broken promise
Found by: an independent tester of users' reports

**How it showed.** Each machine came back with an empty mount point in place of its node's folder. `ready` passed on all three, and no node was left.

**Cause.** Any folder in which `process.json` could not be found was skipped, whatever the error.

**Fix.** An entry that is named like a process and has no such file fails `ready` at once. `serve` runs the other processes, and keeps trying that one,
so that one dead disk does not take a machine's other nodes down. A folder that is gone altogether cannot be told from that of a removed process.

**Test.** `TestAFolderWithoutItsVolumeIsNotPassedOver`. On the real programs the restart now stops at the first machine.

**Cost.** The mount point of a removed process must be deleted too. CHANGELOG.md has the step.
