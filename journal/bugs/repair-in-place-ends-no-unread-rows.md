# A node that missed no write is repaired beside two unread logs, and goes bad if only the first comes back
State: fixed
Kind: lost data
Found by: an independent tester of the store

**How it showed.** With one member stopped, two records were put, and one of them was deleted. A second member started with `EIO` on the logs of both changes. It was repaired, was ready, and proved
the other record. The third lost its disk, and the log of the puts came back. A page then failed its digest, and the shard stayed down. If neither log comes back, all proves.

**Cause.** `skips` (`node/store/blind.go`) is false for a repair to the batch that the store has, so no page is blind and no `Void` is logged. That is right only if the unread rows come back together.
Here the put returns without its delete, which a bad sector may keep for good. [The limit that was known](one-unread-log-copies-whole-shards.md) is of pages whose unread rows all cancel out. These do not.

**Fix.** If two or more unread files may have rows of the shard, each page that such a repair finds wrong is blind. Its `Void` is of the newest batch, so older versions get their rows back with the reads.
The store remembers those pages until a repair ends, since an attempt that was given up makes them look whole.

**Left.** [A single log that comes back in part, and a crash during the repair](part-of-an-unread-log-comes-back.md).

**Cost.** Beside two unread files of which one is a log, a node that missed no write can now [copy whole shards into memory](one-unread-log-copies-whole-shards.md) too. Writes and reads do no more work.

**Test.** `TestARepairInPlaceStaysWholeIfOnlySomeFilesComeBack`.
