# A node whose folder was replaced by a copy of hard links went on syncing the old one
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** Under three running nodes, `data/wal` or `data/pages` was copied with `cp -al`, and the copy renamed into its place. The nodes confirmed more writes, and each still held the deleted folder open.
Their syncs went there, so nothing made the name of a new segment or table durable, and a power cut could take it with its confirmed writes. No loss was seen: that takes a power cut, on a
file system that does not commit a new file's name with its data.

**Cause.** The WAL asked whether its folder had changed only once its open segment had, and a hard link is the same file. The store never asked.

**Fix.** `durable.CheckDir` follows each sync of the WAL and of the store, and precedes each new segment. The node exits, as [the manual](../../docs/faults.md) says, and the next start syncs the folder that it finds.
The sealer syncs its folders by their paths.

`Log.Append` also wrote its records again without end if their segment was displaced each time, and left a file for each try. It now makes three tries, removes what they created, and
answers as a full disk does, so the node tries again later. An exit was not chosen, since memory may by then have the only copy of sealed batches.

**Cost.** Two more `stat` calls for each sync of the WAL or the store.

**Test.** `TestNoAppendIsConfirmedInACopyOfHardLinks`, `TestNoNameIsDurableInACopyOfHardLinks` and `TestAnAppendThatIsAlwaysDisplacedEndsAndCanBeRepeated`.
