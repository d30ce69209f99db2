# Two starts that cannot read the store give their copies one life, which goes bad when the reads come back
State: fixed
Kind: lost data
Found by: an independent tester of the store
Test: `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** A node started twice with `EIO` on all its store's files, and copied its shard each time. A record was deleted in between. The node was ready, and the shard had three replicas.
When the reads came back, a page no longer matched its digest. The other two members had lost their disks by then, and the shard stayed down.
It harms one copy. With one other disk left, even a write behind, the shard recovered.

**Cause.** `beginDoubt` (`node/store/doubt.go`) adds 65,536 to the last life that was read. Both starts read none, so both copies are life 65,537. The second `Set` is new and not doubted, so its repair logs no `Void`.
A start that reads everything joins their rows, and the deleted record is back. By reading, a node with several shards can also give the later copy the lower number, and then
[deletes it](unread-copy-outranks-a-later-one.md).

**Fix.** Numbers [no longer rank lives](unread-copy-outranks-a-later-one.md), so they need only differ. Such a start draws its first from a hash of the folder's file names, which any
trace of a life changes. Two lives of a shard then share a number once in 2^31. The number of the newest segment would not do: it can fall, and leaves no bits to count lives with.

**Test.** `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles`, and the tester's script with its control.
