# A shard that turns hot answers late for seconds, and a flood of its readers can fail
State: open
Kind: broken promise
Found by: [a benchmark](../hot-shard.md#a-flood-on-one-core), in which reads failed for 3 to 16 s after a restart

**How it shows.** One shard had 60,000 records and 1,000 writes a second. Its three members shared one core, two spare nodes another, and `bench` had three. Each row is two runs of 16 s.

| Reads a second | Just restarted | p99 in the first 2 s | Reads that failed | p99 in the last 6 s |
|--:|---|---|---|---|
| 15,000 | No | 0.6 and 0.8 s | None | 4 to 13 ms |
| 15,000 | Yes | 0.7 and 1.1 s | None | 4 to 57 ms |
| 30,000 | No | 0.7 s or more | 0 and 22,000, in the first 4 s | 7 to 19 ms |
| 30,000 | Yes | Failures | 9,000 and 6,200, in the first 4 s | 9 to 23 ms |

So it needs no restart. The mirrors served within 0.9 s each time. The failures were `bench`'s own: it drops a read when 20,000 are under way. On a quiet machine, with eight nodes of a core each and 70,000 reads a second after a restart,
it counted 212,000 to 287,000 on 4e21f80 and 235,000 to 366,000 on 77f7127, in three turns, and no write was refused.

Without that limit, at 30,000 and 40,000 a second, the backlog filled the load's own three cores, which then finished almost nothing, and a third to nine tenths of the reads timed out. The servers' cores had 10 to 35% to spare.

**Cause.** Every page is asked for at once, and each must be read, hashed and opened before it is cheap to prove. [That takes several times the CPU](../hot-shard.md#turning-hot) of the same reads later, and reads that arrive meanwhile queue.

**Fix.** [A cheaper first proof](../steady-hot-shard.md) shortened the slow start to tenths of a second. [The rest](../hot-start.md) was leaves that nobody had made, cores that reads could not use,
and one lock. At 100,000 proofs a second on six cores, nine runs now had a p99 of 11 to 47 ms in their first two seconds, and refused nothing.
[Caches](../caches.md#where-it-stands) have since replaced mirrors. A full shard on one-core nodes now keeps its limit at 50,000 reads a second after 0.75 to 2.5 s, and two runs lost no read.

**At the full size it did not end.** [With 47 caches for each of three hot shards](../where-the-time-goes.md#after-them), 84% of 50,000 reads a second were refused for as long as they lasted.
Caches and clients answered slowness with more work. [That is mended](../feeding-caches.md), and a failover no longer makes most reads late.

At [the full size](../where-the-time-goes.md#the-full-size-again), all reads were then served after 20 to 30 s, since they fell back on the members that had the copy to send. [That is mended too](../turning-hot.md):
five clients' 50,000 reads a second keep their limit after 2 to 4 s, with members at 30% of a core.

Reads then stayed late beside caches that stall, and full machines got their caches late. [Both are mended](../stalling-caches.md). With a quarter of the nodes stalling, under 1% of 50,000 reads a second are late from 4 s on, where 1 to 10% were.

Test: `TestTheFirstReadsOfACrowdGoToTheirKeysOwners` shows a part of what is left. `TestTheFirstReadsOfNewCachesKeepTheirLimit`, `TestSlowMembersGetNoMoreWorkThanQuickOnes` and `TestTheBacklogOfACrowdGoesToItsKeysOwners` have what is fixed.

**What is left.** Single half seconds after the fourth second still have up to 5% late reads, on shared cores without IFMA. And there is the crowd: with 200 clients and members at 30% of a core, over half of the reads were late from 4 to 10 s, and up to 1% of the writes were refused. Each of its clients begins at a member, reads at random until it has the strips, and opens up to three connections to each cache.
[The measurements](../stalling-caches.md#on-a-quiet-machine) have both. While the copy is sent, `bench` also drops the reads beyond 20,000 in one process.

At [the full size](../production-runs.md#the-full-size), with six clients, 91% of the reads were late at 4 s, and some were refused until 20 s. Transactions made the seals late meanwhile, so the start alone is unmeasured there. Later, 0.2% were late on load machines that had their cores.
