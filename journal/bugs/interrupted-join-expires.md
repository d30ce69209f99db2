# A `join` that failed after the sealers had admitted it could not be finished once the invitation had expired
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** The new machine's disk filled during `join`. Once that was mended the invitation had expired, and the node was a member with no process.

**Cause.** Used invitations expired like unused ones.

**Fix.** A used one goes on working for the same key until the node has started, or for as long as the sealer has its seat.

**Test.** `TestAnInvitationWorksOnceAndInTime`. On the real programs the join is now finished.

**Cost.** None.
