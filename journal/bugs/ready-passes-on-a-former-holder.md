# `ready` passes on a former holder whose new disk leaves one copy of the proof window
State: fixed
Kind: lost data
Found by: an independent tester of the core

**How it showed.** A replica moves from A to D, so the shard's earlier epochs are on A, B and C. B gets a new disk, and is rightly ready. A gets one, and is ready too, though only C has those epochs now.
After C's new disk, reads of them are refused with `not_held`. It takes no fault beside the new disks. With A before B, `ready` waits on B as it should. The newest records are not harmed.

**Cause.** `AddHistory` in `internal/sealer/health/history.go` counts the copy of a former holder or a learner, but awaits only members. Here it names B and D, and `ready` on A looks only for A.

**Fix.** Every holder whose copy would count is awaited while an epoch that it may lack has under two known copies.

**Cost.** `ready` on a former holder or a learner can wait for a window, or as long as the shard has only one member up.

**Test.** `TestANodeIsAwaitedWhileAnotherMayHaveTheLastCopy`. With the tester's script `ready` waits.
