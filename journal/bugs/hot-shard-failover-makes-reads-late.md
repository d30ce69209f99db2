# The loss of a hot shard's primary made most of its reads late for seconds
State: fixed
Kind: broken promise
Found by: [a benchmark](../caches.md#what-stands-in-the-way)
Test: `TestReadsGoOnlyToTheirOwnCacheWhileMostAreLate`, `TestReadsAndTheirHedgesPassOverCachesThatKeepStalling`, `TestHomesLeaveOnlyASlowPrimary`

**How it showed.** `scripts/turning-hot.sh` killed the primary under 50,000 reads a second. Most reads were late for up to 4.5 s, and one run lost 15,000. A few percent were also late about once a second without any fault.

**Cause.** One backup had to make all the leaves and openings, for all the homes. We did not separate that from [the other causes of late hot reads](../stalling-caches.md#what-we-found).

**Fix.** The homes differ in the backup that they try first, and leave a new primary that is slow. In one pair of runs with 45 caches, the worst half second after the kill had 8% of its reads late, against 82%, and none was lost.

**Doubt.** On cores without IFMA that the nodes share, 2 to 5% of the reads are still late in some half seconds. That is counted with [a hot shard's start](hot-shard-starts-cold.md).
