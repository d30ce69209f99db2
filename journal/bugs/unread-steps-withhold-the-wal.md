# Beside unread steps a node does not replay the only copy of a confirmed write, and the shard stays down
State: open
Kind: lost data
Found by: an independent tester of the store

**How it showed.** Two members confirmed a write while the third was stopped. One lost its disk. The other was killed before its commit, and started with `EIO` on its oldest `*.rows` and `*.steps` files.
Its WAL had the write, it could read that page, and the third member had all the others. The shard stayed down. Before 66fd72c0 it recovered.

**Cause.** Beside unread steps `Head` checks every page (`resume` in `node/store/doubt.go`), and fails if one is not whole. The replica then has no base.
`fallBack` counts on a replay before the check, so that a peer can fetch the pages that it lacks from the damaged store.

**Test.** The tester's script, among the known issues. In the control only the file of rows is unreadable.
