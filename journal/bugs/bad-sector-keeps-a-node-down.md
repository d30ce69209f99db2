# One bad sector kept a node's replicas from serving for four minutes
State: fixed
Kind: broken promise
Found by: a model that listed the fault tests which had been eased

**How it showed.** With one unreadable sector in a table or a log, a starting node stayed down for 4 minutes, and a running one could not repair the shard for as long.
Release b9282241 took seconds. `TestABadSectorKeepsNoNodeDown` had been changed to allow the wait.

**Cause.** One wait served two faults. [Setting the store aside](../setting-aside.md) lost the epochs of the window that needed the file, so every failure was given the time that an outage might need.

**Fix.** A read of a past epoch that fails in the store is repeated in the folders that are set aside (`store/fallback.go`). Giving up too early thus costs no epoch once the file reads again.
The wait is now 5 s if the disk gives at least half of the reads at both ends of 16 of the store's files (`store.Patience`). Otherwise it stays at 4 minutes.
So it does in a running node whose replicas all serve. At first such a node restarted too, which stopped writes that the failure had not touched.

| Option | Verdict |
|---|---|
| Always wait 5 s | Storage that is late by a minute would have every node copy its whole store, which needs twice the room |
| Wait only if the peers are unwell | A starting node has no peers yet, and three nodes with three different bad sectors would all wait |
| Copy the window back from the folder | Each epoch costs two reads of the whole shard |
| **Go by what the disk still gives, and read the past from the folder** | Chosen |

**Tests.** `TestABadSectorKeepsNoNodeDown` has its old limit again, and 4 of its 8 cases fail without the fix. `TestAFileThatEveryMemberGaveUpCostsNoEpochOnceItReadsAgain` fails with the short wait alone.

**Cost.** A failure of a few files that passes after more than 5 s now costs a restart, a read of every value, and a folder for the length of a window. Speed was not measured. No format changed.
