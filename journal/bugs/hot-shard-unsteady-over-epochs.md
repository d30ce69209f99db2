# A hot shard that is read at many epochs is not steady
State: open
Kind: broken promise
Found by: a benchmark

**How it showed.** Two shared cores took 25,000 reads a second over ten epochs, and 6,000 writes. The worst 2 s of three runs had a p99 of 370, 88 and 17 ms.
A fourth run, under a profiler, refused a quarter of its reads and over 1% of its writes for 20 s. No answer was wrong.

**Cause.** When the primary lags, clients move keys to the backups, which made the terms of 256 slots for each opening in an old epoch.
[They now keep those](../hot-start.md#keeping-what-old-epochs-readers-make), and none of six runs with a stopped primary has refused anything since.
It stays open because one of them, on nearly full cores, was slow for 6 s.

A shard that has [caches](../caches.md#where-it-stands) is as steady at ten epochs as at one, though it starts later, and [may not catch up if its members are very busy](../feeding-caches.md#what-stands-in-the-way). Members alone are not always: the test, whose three nodes leave none for a cache, still had 41 ms on a busy machine.

**Test.** `TestKnownAHotShardIsSteadyOverEpochs`, which shows it only at times.
