# A backup that lacked a dead primary's last batch made a whole repair, if it heard of the seal before the other backup
State: fixed
Kind: broken promise
Found by: the simulation, when another change moved its random draws

**How it showed.** `TestBackupGetsADeadPrimarysLastBatchesFromTheOther` failed for 4 of 250 seeds. The shard had no quorum until the repair ended.

**Cause.** The backup asks the other once for the sealed batches that it lacks. If that one had not yet heard of the seal, it took them for unsealed and sent nothing.

**Fix.** A backup that is asked by a peer that knows a later epoch answers again when it reaches that epoch.

**Test.** `TestBackupGetsLastBatchesFromOneThatHearsOfTheSealLater` aims at the race.

**Cost.** None.
