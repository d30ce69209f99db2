# `ready` passes on a new archive while the only copy cannot be opened
State: fixed
Kind: lost data
Found by: a model that tested the fixes of archives
Test: `TestOnlyAFaultThatMayPassMakesOthersWaitForAVolume`

**How it showed.** An archive started on a disk that was read-only, or whose files had another owner. `ready` passed on a second archive that lacked the first one's intact past.

**Cause.** Only failed reads and shortages counted as faults that may pass. Any other refusal told the second archive that the epochs could not be had.

**Fix.** Every error of the system counts as such a fault, unless it says that the file is gone.

**Cost.** `ready` waits until the operator has mended the mount or the owner.
