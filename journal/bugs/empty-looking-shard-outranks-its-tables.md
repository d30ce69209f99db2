# A repair that was cut short destroyed a shard's tables, if the start had read its steps and none of its rows
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** In a test of the store. The start could not read the tables, a repair stored half of the pages, and the reads then came back. The stored version no longer matched its digests.

**Cause.** A start that [fails to read](../failed-reads.md) holds back the folds of the shards whose rows it found. One that it knew only from its steps was not among them, and `Set.Ingest`, which writes
pages straight to tables, never asked. Either way a new table outranked the unread ones in its range.

**Fix.** Such a shard is held back too, and takes its pages through the log.

**Test.** `TestNoNewTableOutranksTheUnreadOnesOfAShardThatSeemsEmpty`.

**Cost.** None after a start that reads everything.
