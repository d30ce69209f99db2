# A hot shard that is read at many epochs is not steady
State: open
Kind: broken promise
Found by: a benchmark

**How it showed.** Two shared cores took 25,000 reads a second over ten epochs, and 6,000 writes. The worst 2 s of three runs had a p99 of 370, 88 and 17 ms.
A fourth run, under a profiler, refused a quarter of its reads and over 1% of its writes for 20 s. No answer was wrong.

**Cause.** When the primary lags, clients move keys to the backups, which made the terms of 256 slots for each opening in an old epoch.
[They now keep those](../hot-start.md#keeping-what-old-epochs-readers-make), and none of six runs with a stopped primary has refused anything since.
Where the members share a machine, moving keys to the backups only added work, and could keep all three behind for good. [Clients no longer do that](../turning-hot.md#one-shard-on-six-cores).

Every state's openings then still came from the primary, which takes 25 ms with IFMA and 170 without. [Backups now make them while it is slow](../stalling-caches.md#backups-make-openings).
Beside a primary that was stopped for 90% of the time, 0.4% of 50,000 reads a second of the latest epoch were late, where 15% had been.

**What is left.** A home turns to a backup only once it has waited for the primary, which takes one to four epochs, and it tries the primary again every 16 to 46. Readers of the latest epoch mostly use the one before meanwhile. Readers of ten cannot.
In one pair of runs on a crowded machine, 4.7% of those were late beside such a primary, against 20% before. A shard without caches has no such relief.

Test: `TestReadsAtEachRecentEpochKeepTheirLimitAsThePrimaryTurnsSlow` shows what is left. What is fixed has `TestReadsAtEachRecentEpochKeepTheirLimitBesideASlowPrimary` and `TestHomesLeaveOnlyASlowPrimary`.
