# Where the links are the limit, a backfill leaves most shards with two copies
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownABackfillLeavesEveryCopyCurrentOnNarrowLinks`

**How it shows.** Five nodes have 5 Mbit/s each, and one Go client keeps 20,000 writes of 1 kB under way. Nothing is lost. In 3 runs of 3 on real processes:

- A light publisher lost 45 to 78% of its transactions, and up to 3% of its puts. Its typical put took 3.4 to 4.6 s, and the slowest 46 s.
- Of about 15 shards, 7 to 13 lacked a replica throughout, and two or three healthy nodes were called `lagging`.
- Thousands of the backfill's own writes were refused.

With 400 writes under way, none of that happened. At 25 Mbit/s, 6% of the transactions were refused, and up to half of the shards lacked a replica.
The test has one shard, whose backups get 3 and 2 Mbit/s. The slower one is repaired 24 times in 40 s. It does not show the light publisher's losses.

**Cause.** This is by reading, and was not traced. `Speed.Window` starts at 1.4 MB on two cores, whatever the link, which is over 4 s of it for two backups. A write frees its place with the first backup's refund, and `reviewDebts` excuses a backup that seems to have failed.
So the window settles at what one backup takes. The other falls behind, and its repairs share the same full links.

**What would fix it.** A backup that is slow only because its primary's link is full must not be excused, while a hopeless one still must be. Nothing tells those apart yet. It was not tried.
