# `pin` exited with 0 for an epoch that no node could prove any more
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a test of the sealer's desk, with three members that had each reported a gap at the epoch, as after three new disks within one window.

**Cause.** The ledger tests only that the epoch is in the window. Nobody copies the window, so it can have epochs without a copy.

**Fix.** The sealer first asks the leader for the shards whose holders all say that they lack the epoch, and refuses if one existed then. A holder that is down may have it, and keeps it only if it
is pinned, so that was [at first](pin-rests-on-a-dead-holder.md) no reason to refuse. A report can be an epoch old, so the refusal must outlast the next three.

**Test.** `TestAPinNeedsACopyOfEveryShard`.

**Cost.** One more question among the sealers for each `pin`. A refusal takes 9 s by default.
