# When running nodes' logs are replaced by exact copies, the next write is confirmed and then lost, with its shard
State: fixed
Kind: lost data
Found by: an independent tester of the fixes for damaged files

**How it showed.** On three idle nodes, the WAL and the store's logs were each copied and renamed into place, as a defragmenter does it. No byte differed, and no process was killed.
The next `put` was `sealed`. All three nodes then exited by themselves, and after their restart the shard stayed `recovering`, without a primary.
[The manual](../../docs/faults.md) says that such a node writes its WAL anew, and is repaired. Before [that fix](running-node-misses-deleted-files.md) the nodes went on, and served the write.

**Cause.** `durable.Displaced` compares only sizes, and `Log.Append` (`node/wal/wal.go`) asks it only before it writes. So the first append after the swap goes to the file without a name, and is attested.
The next one notices, but by then the batch is retired, and `checkpoint` (`node/commit.go`) does not log it again. The store asks after its sync, in `Writer.syncData` (`node/store/disk/write.go`),
and ends the process, whose memory had the last copy.

**Fix.** `Displaced` also compares the open file's device and inode with those of the name, for the WAL, the store and the sealer's log. The WAL looks again after its sync,
and if the segment has gone meanwhile, writes the records to a new one before it returns.

**Test.** `TestAnAppendOutlastsACopyInItsSegmentsPlace`. The tester's script and its control pass.

**Cost.** Four `stat` calls for each append to the WAL where there was one, and two for each sync of the store. A node whose store's log is replaced by an exact copy still exits, and `serve` starts it again.
