# Each failed run of one export left another pin, so 64 retries kept anything else from being pinned
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** After 70 exports onto a full disk, `pin` listed one epoch 64 times, and refused any other.

**Cause.** The limit counted holders, of which each run makes one.

**Fix.** It counts epochs, and those of operators apart from those of exports. One epoch keeps its 64 latest leases.

**Test.** `TestExportsDoNotUseUpThePins`. On the real programs another epoch can now be pinned.

**Cost.** Nodes may have to keep 128 epochs.
