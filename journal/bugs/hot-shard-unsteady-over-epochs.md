# A hot shard that is read at many epochs is not steady
State: open
Kind: broken promise
Found by: a benchmark

**How it showed.** Two shared cores took 25,000 reads a second over ten epochs, and 6,000 writes. The worst 2 s of three runs had a p99 of 370, 88 and 17 ms.
A fourth run, under a profiler, refused a quarter of its reads and over 1% of its writes for 20 s. No answer was wrong.

**Cause.** When the primary lags, clients move keys to the backups, which made the terms of 256 slots for each opening in an old epoch.
[They now keep those](../hot-start.md#keeping-what-old-epochs-readers-make), and none of six runs with a stopped primary has refused anything since.
Where the members share a machine, moving keys to the backups only added work, and could keep all three behind for good. [Clients no longer do that](../turning-hot.md#one-shard-on-six-cores).

**What is left.** Every state's openings come from the primary, which takes 25 ms with IFMA and 170 without. A reader of the latest epoch lets it skip states, and readers of ten do not.
With a quarter of a core and IFMA, ten epochs kept their limit 2.5 s after the start. With 30% of a core, no IFMA and a host that took a third of the time, they had not after 12 s, though the backups had time to spare.

Test: `TestReadsAtEachRecentEpochKeepTheirLimitBesideASlowPrimary`
