# A mend ignored the stored batches in the WAL, and the node then deleted them
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** One member was down during a put, another lost its disk, and the third lost the block of rows with that put. The first had the old page and the third's WAL had the put, yet the shard stayed without a healthy copy. Within 75 s that WAL was deleted.

**Cause.** Only batches that the store lacked were offered as clues, a mend did not ask its own node for any, and checkpoints went on freeing the WAL.

**Fix.** A member whose repairs fail reads its WAL again, and offers every batch that wrote the shard's keys, also under a parent's number. It [keeps](../mending.md#what-a-node-keeps-for-a-mend) the segments that it had when the wait began.

**Test.** `TestAMendTakesStoredWritesFromTheWAL`, `TestTheWALThatIsKeptForAMendDoesNotGrowAndIsFreed`.

**Cost.** During the wait: the room of those segments, the memory of the shard's batches in them, which no budget counts, and a read of the WAL for each mend. No format changed. The time was not measured.
