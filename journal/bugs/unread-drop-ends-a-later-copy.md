# If a start cannot read that a shard once left the node, the node deletes its later copy when the read comes back
State: fixed
Kind: lost data
Found by: an independent tester of the store
Test: `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** A shard was drained off a node. As it began to move back, the node was killed, and started with `EIO` on its newest `*.steps` file. It copied the shard, was ready, and was
one of the two members that confirmed a write. The other lost its disk, and the read came back. The node started again, and deleted its whole copy. The shard stayed down.

It needs no such timing if the shard has already moved back, and the start cannot read the new copy's log of rows either.

**Cause.** The unread file has the `dropped` mark of life 1, whose steps are still in older files. `adopt` (`node/store/steps.go`) takes that life for the current one, and the repair and all later commits
go into it. With the mark back, `replaySteps` ends the life, the steps after the mark included. A node that is not given the shard at once drops it again, and is safe.
As in [a related bug](unread-copy-outranks-a-later-one.md), nothing records that a life went on beside unread steps.

**Fix.** A mark ends only the steps before it. Beside unread steps, `Head` checks the shard's pages and appends its last step again, since an idle shard counts as a copy without any commit.
A split's upper half begins a new life if it finds rows whose steps may be unread. The seeded test found that its rows would otherwise show in their version.

**Cost.** Such a start reads each shard's pages once more, and replays no WAL onto one that is not whole, [unless no peer can repair it](unread-steps-withhold-the-wal.md). On a full disk the step is not appended, and an idle shard stays exposed until its next commit.

**Test.** `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles`, and the tester's script with its control.
