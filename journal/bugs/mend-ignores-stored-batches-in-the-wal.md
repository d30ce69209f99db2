# A mend ignored the stored batches in the WAL, and the node then deleted them
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** One member was down during a put, another lost its disk, and the third lost the block of rows with that put. The first had the old page and the third's WAL had the put, yet the shard stayed without a healthy copy. Within 75 s that WAL was deleted.

**Cause.** Only batches that the store lacked were offered as clues, a mend did not ask its own node for any, and checkpoints went on freeing the WAL.

**Fix.** A node that is asked for clues reads its WAL again, and offers every write to those keys, also under a parent's number. It [keeps](../mending.md#what-a-node-keeps-for-a-mend) the segments that it had when the wait began.
At first a node that was short of disk kept nothing, and each node held all the shard's batches in memory. Now the segments stay however short the disk is, and memory holds only keys and hashes, for a part of the range at a time.

**Test.** `TestAMendTakesStoredWritesFromTheWAL`, `TestTheWALThatIsKeptForAMendDoesNotGrowAndIsFreed`, `TestANodeThatIsShortOfRoomKeepsTheWALForAMend`, `TestALargeWALGivesItsWritesInLittleMemory`.

**Cost.** During the wait: the room of those segments, and up to 5% of the node's memory beside the writes to one page. A repair that lacks just that room waits for a larger disk or another node. No format changed. The time was not measured.
