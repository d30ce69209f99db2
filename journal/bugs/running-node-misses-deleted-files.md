# A node goes on confirming writes in files that were deleted under it
State: fixed
Kind: lost data
Found by: an independent tester of the core, reading the code

**How it showed.** Node 3's log of steps was deleted while it ran. It stayed ready and counted no damage. Over a minute later it and node 2 confirmed a
write while node 1 was paused. Node 2 then lost its disk, the others restarted, and no node could prove the key. With its WAL deleted, a node had no WAL until its next checkpoint, a minute at most.

**Cause.** Writes and reads go through open descriptors, which outlive a file's name. Only a sealer's files and the data folder as a whole were checked.

**Fix.** `durable.Displaced`, the check of the sealer's log, now also serves the node.
- Before each append, the WAL looks for its segment. If that is gone or has another size, it starts a new one, and the node counts damage and makes a checkpoint.
  It does not exit: the same deletion on every node would then lose the batches that only memory has. If the folder is another, it exits, since a new segment could overwrite one there.
- After each sync, the store looks for the file, and exits if it is gone. Later records build on the lost ones, and a start works out what to repair.
  It first [puts a deleted file back](deleted-log-on-every-member.md).
- Each pass of the scrub opens the store's files anew, so one that is only read counts as unreadable once it is gone.

An older WAL segment that is deleted alone goes unnoticed. The next checkpoint makes it needless.

**Cost.** One `stat` for each fsync of the WAL or the store.

**Test.** `TestAWALThatIsTakenAwayIsWrittenAnew`, `TestANodeEndsWhenALogOfItsStoreIsTakenAway`, `TestTheScrubFindsThatAnOpenFileIsGone` and `TestNoAppendGoesWhereAStartWouldNotLook`.
