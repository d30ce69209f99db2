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

**Since then.** By reading, that could still happen in the last resort. The code above has gone: the store is now [set aside](../setting-aside.md) before anything is written, so a replay never touches the whole copy.
`TestAReplayOntoTheRemainsOfAnEarlierCopyDoesNotOutrankTheWholeOne` makes that case. A shard leaves a node and returns, both peers lose their disks, and the node starts with only the first copy's edits readable.
Its store goes back to that first copy. Once the reads come back, the shard is repaired from the folder with every write.
