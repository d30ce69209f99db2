# Anonymous reads of many keys took a node to many times its memory budget
State: fixed
Kind: security
Found by: an independent tester of the HTTP API

**How it showed.** 100 readers of 1,024 records of 3,000 bytes took a node with 256 MiB past 1.5 GiB in two seconds.

**Cause.** `exchange.hold` let each amount of 16 KiB or less go uncounted, and a batch gave it one proof at a time. Each lookup also kept alive the buffer
that its proof had first been appended to.

**Fix.** `hold` sums a reply's parts, and the 16 KiB are free once for each reply. A batch counts its keys before it starts, and each proof three times: with its
value, and with its copy in the reply. So do holders' replies that a node gathers. `Service.Keys` gives lookups their proofs only at the end. A turn for each large
batch was rejected: batches of a paced hot shard would have kept the turns from all other shards.

**Test.** `TestRepliesOfSmallPartsAreCountedBeforeTheyAreBuilt`. The original case now peaks at 144 MiB, with 293 replies served and 1,188 refused. Its control passes.

**Cost.** Large batches are now refused as `overloaded`, whole or in part, once replies hold a sixteenth of the budget. Clients ask again.
