# A replica that replays past an unread repair loses the rows which that repair replaced
State: fixed
Kind: lost data
Found by: a seeded test of the store
Test: `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles`, `TestBatchesReplayedPastAnUnreadRepairStayWhole`. [The audit](../audit-of-the-tests.md) says what became of those named below.

It harms one copy, which gives no wrong answer. It was not tried on a whole node, which must still get the skipped batches.

**How it showed.** At seed 6304 of `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles`, the only one of 12,000 that fails. A repair to batch 10 stored blind pages anew, and its `rows.Void` fell in the next file.
A start could read the void, but neither the repair's step nor most of its rows. It found batch 6 whole, and committed up to batch 11, in which a page did not match its digest.

**Cause.** A void does not touch versions before its batch, so the check of the start passes. Once commits reach that batch, it ends all older rows, though those that replace them are unread.
Only a repair calls `Retract`, which takes later voids back. The seed passes if that void is taken out, or if those rows can be read. No fix was tried.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). Repairs no longer write voids, since they never run beside unread rows.

**Test.** `TestBatchesReplayedPastAnUnreadRepairStayWhole`.
