# Beside unread steps a node does not replay the only copy of a confirmed write, and the shard stays down
State: fixed
Kind: lost data
Found by: an independent tester of the store
Test: `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles`, `TestAWALIsReplayedBesideUnreadStepsIfNoPeerHasTheCut`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** Two members confirmed a write while the third was stopped. One lost its disk. The other was killed before its commit, and started with `EIO` on its oldest `*.rows` and `*.steps` files.
Its WAL had the write, it could read that page, and the third member had all the others. The shard stayed down. Before 66fd72c0 it recovered.

**Cause.** Beside unread steps `Head` checks every page (`resume` in `node/store/doubt.go`), and fails if one is not whole. The replica then has no base.
`fallBack` counts on a replay before the check, so that a peer can fetch the pages that it lacks from the damaged store.

**Fix.** Once repairs have failed, and the WAL leads from the stored batch to a later sealed cut, the load takes `UncheckedHead`. The check follows the replay. Every other load checks first, as before.

**What failed.** Having `Head` always return a version that is not whole loses data in seeds 405, 572 and 748 of `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles`:
a replay onto the remains of an ended life outranks the whole one.

**Cost.** By reading, that can still happen in the last resort: if no peer supplies the cut, the whole life is unread, the WAL reaches back to the ended one, and the pages that it writes are whole there.
The node then needs a peer for the other pages. It has not been reproduced on a node.

**Test.** `TestAWALIsReplayedBesideUnreadStepsIfNoPeerHasTheCut`, and the tester's script with its control.
