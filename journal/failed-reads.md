# Failed reads

This first design has been replaced by [setting the store aside](setting-aside.md), except for the WAL and the cleaning of steps.

The store and the WAL took `EIO` for lost bytes, went on without them, and then deleted the files. On one node a repair hid that.
Replicas take the same writes, though, and often share storage or a power supply, so an error that passes can meet them all.

The rule now: nothing that could not be read is deleted or outranked until its replacement has been checked.

## Designs that were not taken

- **Refusing to start.** One bad sector then keeps a node down for ever.
- **Keeping the old table after a fold.** The new one outranks it in its whole range, so the file is of no use.
- **Staying read-only until the peers are known to hold every shard.** It is simpler, since nothing is written beside the unread
  bytes. But three nodes with one bad sector each would wait for each other, as would any node with one shard that is lost for good.
- **Letting a repair license the next fold.** A repair that can read the block stores nothing, and licenses cannot outlast a restart.
- **Asking the peers whether history may go.** A peer that has not yet met its own error says yes.

## At a start

The folder and the WAL remember each read that failed. The process makes its start again for 10 s, which covers late storage with no
repair and no exit. After that the node runs without those bytes. It folds none of the shards that it found, and keeps every segment and
unread table. Each second it repeats one of the reads, and exits if that succeeds, since only a start can take those bytes in. After
4 minutes it folds the shards that are whole, with their pins and their window. Once all are, and [the registry is too](bugs/released-node-deletes-what-it-cannot-read.md), the files go.

What is written meanwhile must outrank the unread files when they come back, and only once it is whole:

- The log's next segment used to follow from the tables' indexes. With those unread it started at 1, and a table that came back
  took the new rows for ones that it had folded. A table's number, which is in its name, now carries the segment.
- New lives start 65,536 above the last that was read.
- A life without a step no longer ends an earlier one that has steps.
- The store used to delete a shard without steps after 150 epochs. The node now drops it like any other, when the shard has left.

## In a fold

A fold that lacks a block checks the newest version's pages there, values included, with a reader that is made to leave out the same
block. Otherwise a block that came back in between would vouch for its own replacement. A value in a head is never left out. A part whose
fold failed waits 5 s, is folded alone, and keeps only its own segments of the log, so other shards go on. Any reader that loses a block
marks its table for a fold, after which the range is checked again. A repair cannot name the stale records in a block that it cannot read, so it [ends them by range](bugs/repair-beside-failed-reads.md).

History was at first given up after 4 minutes of failures, which [lost pins](bugs/long-read-error-loses-a-pin.md). Now every kept version is checked
in the same way. Bytes that were read and fail their checksum do not wait for that.

Cleaning the log of steps needs no such choice. A step that cannot be copied stays where it is, and keeps its one file.

## Cost

No format changed, though new tables have larger numbers. A start with a bad sector takes 10 s longer. The node then keeps its logs for at
least 4 minutes, and takes no batches if its pending rows outgrow their memory in that time. A read that succeeds pays one more
comparison. Speed was not measured.
