# Two starts that cannot read the store give their copies one life, which goes bad when the reads come back
State: open
Kind: lost data
Found by: an independent tester of the store

**How it showed.** A node started twice with `EIO` on all its store's files, and copied its shard each time. A record was deleted in between. The node was ready, and the shard had three replicas.
When the reads came back, a page no longer matched its digest. The other two members had lost their disks by then, and the shard stayed down.
It harms one copy. With one other disk left, even a write behind, the shard recovered.

**Cause.** `beginDoubt` (`node/store/doubt.go`) adds 65,536 to the last life that was read. Both starts read none, so both copies are life 65,537. The second `Set` is new and not doubted, so its repair logs no `Void`.
A start that reads everything joins their rows, and the deleted record is back. By reading, a node with several shards can also give the later copy the lower number, and then
[deletes it](unread-copy-outranks-a-later-one.md).

**Test.** The tester's script, among the known issues. In the control the first of the two starts can read its files.
