# Caches of proven pages

These replace [mirrors](mirrors.md). Commit `8a6c371e` still has those, and [docs/caches.md](../docs/caches.md) says what users see. [Feeding them from busy members](feeding-caches.md) came later, and changed how they ask and how clients divide the keys. [The first seconds of a hot shard](turning-hot.md) came last.

## The problem

A mirror copied the whole shard to its disk, fetched a slice of the opening key, and applied every write, to serve a slice of the keys. That was 125 MB and 1.1 CPU-seconds
for each. A run of the full size made 137, and a quarter of all writes were late meanwhile. The planner therefore gave them in waves, and the hot reads took 10 to 26 s to keep their limit.

The target is a full shard (366,000 records in about 3,000 pages) that turns hot at 50,000 proofs a second on one-core nodes. Its reads must keep their limit within 4 s, with an aim of 2 s at 150,000.

## The floors

Times are for one core, with AVX-512 IFMA and without.

| Work | For one | For the shard | Who pays |
|---|--:|--:|---|
| The records, once: read, send, hash | 35 us a page to hash (`BenchmarkBuild`) | 100 MB; 0.1 s of hashing, and about 0.3 s to read and send | The members together, and the caches together |
| A slot's opening, in each state | 8 and 60 us | 25 and 180 ms | The primary |
| The leaves that those need, once | 0.2 and 1.7 ms | 35 and 320 ms | Each member that opens |
| Checking an opening in a batch (`BenchmarkCheckSlots`) | 6.5 and 19 us | 20 and 57 ms a state | The caches together |
| The batch's pairing | 0.5 and 0.7 ms | | Each cache, for each batch |
| A changed page's new tree | 9 us | 8 ms for 1,000 writes | The caches together |
| A read | about 25 us, half in the kernel | 1.3 cores at 50,000 | The caches together |

So with a seal each second, following the whole shard costs the primary 3 to 18% of a core, and all the caches together 3 to 7%. A start cannot take less than the members need to send one
copy, which is 0.15 to 0.45 s on three cores. Every opening changes with every write, and that is the cost which no design here removes.

## Decisions

**A cache checks against the shard's data, and not against the root.** The equation of an opening is the sum of one for the top levels and one for the lower. The lower needs only D_s.
So a cache can fetch and check a batch as soon as the primary has computed it, up to 0.9 s before the seal, and at the seal only adds one point for each slot that is read. The design that we began
from fetched whole openings after the seal. Its first reads in each epoch would have waited for the primary's 25 to 180 ms, and a client's floors make them wait even when the epoch before is at hand.
The same choice makes an idle shard free, and ten epochs no dearer than one: a state is found by its data, and states share their unchanged pages.

**Caches fetch what they are asked, and homes keep the members' work constant.** Released clients divide the keys by a sample of their own reads, and small ones choose at random. So no cache can own a fixed slice.

| Option | Against |
|---|---|
| Fixed slices, and a redirect for other keys | Two requests a read for most clients, and released Go clients reload the map on such a refusal |
| Every cache asks the members | Their work grows with the caches whenever readers choose at random |
| A tree | Its inner nodes hold the whole shard |
| Homes by slot, since openings are cheapest by family | Slots are not in key order, so every cache would talk to every other in each epoch |
| Members send terms, and caches make the openings | It spares the primary 3 to 18% of a core. But a slice of the keys touches nearly every family, so each cache would need all the terms |
| **At most 16 homes, each of a stretch of keys** | A page that its home does not serve is held twice |

**Requests say what the asker has.** A source keeps no subscriptions. A request names a base state and the keys that the asker has of it, and the reply has the records that differ and the new fences.
That one rule covers writes, page splits, a shard's split, a failover and older epochs. We weighed sending a short hash of each record in place of a base, which needs no old state at the source, but is 3 MB a state.

**Stream messages, not calls.** A home must hold a request while it fetches, and a cache must give up on a source within 0.3 s, where a call has 20. As a state machine on the loop it also runs in the simulation unchanged.

**The ledger still lists the caches**, since every sealer must give the same map. They are no holders: a notice has them apart, and no other part of a node learns of the shard. At a split each half keeps the
half of the list that has its keys.

## Against mirrors

`scripts/turning-hot.sh` ran twelve nodes of one core each on a quiet machine without IFMA, with 24 shards and 10,000 other writes a second. Each case ran once for 10 s, in turns, but the first ran twice.
This is the first version, before any tuning, and with a seal every 2 s. The times are to the half second. "Lost" reads are those that `bench` drops when 20,000 are under way.

| Reads a second | Mirrors: within the limit after | Worst later 2 s, p99 | CPU-s | Caches: after | Worst later 2 s | CPU-s |
|---|--:|--:|--:|--:|--:|--:|
| 50,000 | 3 s, 3 s | 117, 13 ms | 46, 40 | **1.5 s, 1.5 s** | 5, 6 ms | 32, 35 |
| 50,000 by Zipf | 2.5 s | 241 ms | 39 | **1.5 s** | 6 ms | 34 |
| 50,000 over ten epochs | 2.5 s | 229 ms | 63 | **2 s** | 8 ms | 41 |
| 150,000 | 2.5 s | Lost | 67 | **2 s** | 16 ms | 55 |

Mirrors lost fewer reads in three of the five pairs, and in the ten-epoch run of the caches 7% of the other shards' acknowledgements were late for 2 s. Nine mirrors on an idle machine are their best case: the caches' cost
does not grow with their number, and the members sent 103 to 130 MB in every run.

## Where it stands

These are of `df7bb84f`, with a seal each second, on the same kind of machine. Each case ran for 8 s, and the first column says when at most 1% of the reads were late for a whole second.
The caches were named 0.1 s after the load began. "Older client" is that of `8a6c371e`, which takes caches for mirrors.

| Reads a second | Within the limit after | Lost at the start | Worst later 2 s, p99 |
|---|--:|--:|--:|
| 50,000 | 0.75 and 2.5 s | 0, 0 | 85, 30 ms |
| 150,000 | 2.75 and 1 s | 81,000 and 42,000 | Some lost, 135 ms |
| 50,000 over ten epochs | 1.75 and 2 s | 34,000 and 30,000 | 36, 6 ms |
| 50,000, older client | 1 s | 6,500 | 6 ms |
| 150,000, older client | 1.25 s | 96,000 | 14 ms |
| 50,000 from 200 clients | 6.75 s; mirrors 7.25 s | 48,000; mirrors 52,000 | Some lost |

No answer was wrong, and no acknowledgement of another shard was late. Up to 1% of the other shards' reads were, but 22% beside the crowd. Beside the crowd's mirrors it was 10%, and 31% of the acknowledgements.

A little earlier, one run each stopped a cache for 80 ms in every 100, and killed one. The worst 2 s had 67 and 74 ms, and no read was lost.

`scripts/hot-shard.sh`, where six cores have no node to spare for a cache, gave 31 ms in the worst 2 s at 100,000 reads and 10,000 writes a second, and 12 ms over ten epochs. Each ran once. **The aim of 15 ms is not met.**

## What stands in the way

**Stalls.** With the new client a few percent of the reads are late about once a second, and at 150,000 most were for a moment, 2.3 s after the start. The older client leaves a stalled cache at once, and did not show that.
The new one waits, since [leaving made short cores collapse](#what-failed). The stalls' cause was not found, and a rule that suits both cases would need it.

**A crowd.** A client reads at random until it has a sample of 128 keys, so 200 of them have every cache fetch the whole shard: 1,100 MB for nine. With twelve nodes on three cores, 6,000 reads a second were on time until the caches came,
and then late for the rest of the run. The next step is to give clients the strips' fences until they have a sample. Fences alone would pin a hot key to one cache.

**A failover** copies nothing, but the new primary must make its leaves and all the openings. When the primary was killed, most reads were late for 0.75 s, and again for 0.5 s at the run's end, 2 s later.
That run lost 15,000 reads. On short cores they were late for 4.5 s. Mirrors, which open for themselves, had at most 4% late.

## What failed

**A first version fell behind for good when the cores were short.** Nine nodes shared two cores, under 20,000 reads a second. The caches fetched 420 to 630 MB and the members sent 160 to 180.
Two reliefs each added work when everyone was slow. Clients moved reads to a neighbour whose queue was a little shorter, which then fetched those pages too. And caches took a slow home for a dead one, and asked the members.

| Change | Fetched, MB | Sent by members | Recovered |
|---|--:|--:|---|
| None | 607, 632 | 161, 167 | No |
| A read goes only to its own cache at first, and later to one neighbour at most | 461, 441, 421 | 175, 158, 181 | Once in three |
| Also only to a neighbour that keeps up; and a source is left only after eight times the usual wait | 203, 392 | 117, 132 | Yes, in 3 to 4 s |

These were single runs on a busy machine. The last two changes have no figures apart.

**A home that answered "not yet" for ever**, as one that is cut off from the members does, held its readers for over a second each time. The simulation found that, and also that a node whose jobs
were stalled answered probes from its loop, and so seemed well. A cache now leaves a home for its deputy, but never a slow deputy for the members: all the caches would do so at once.

**Pairings were a quarter of a start.** Each reply for one stray page had its own. Replies that wait now share one, and a second miss in a strip fetches the whole strip.

**The primary read two versions of each changed page** to find what differed. It now takes that from the batch while that is not stored, and sends whole pages without hashing them.

**Handing pages from old homes to new ones** when the list changes was built and taken out. A cache that has just come does not know the old list. A change of the list therefore costs the members up to one more copy,
and the planner makes few: it takes caches away only when a quarter would do, and evenly.

**Relief was refused in half of each beat** once seals came each second, since the planner counted epochs. `TestAShardGetsCachesAtOnceInEitherHalfOfABeat` has that.

**Readers of ten epochs had each page sent whole for each**, since no state had it yet to build on. A miss in an older epoch now fetches the latest page first.

**A shard that was only warm stayed late.** At 2,500 reads a second, on twelve full nodes, 2 to 7% of its reads were late throughout. We took the cause to be pages that were first read late, or had been given up between two reads.
A home now fetches all its pages once three strips are missed, and pages are followed for 32 epochs.

**A primary that is its own cache** would have replaced the opening of slots ahead of the seal, for a cluster with no node to spare. On six cores, at 100,000 reads and 10,000 writes a second, its worst 2 s had a p99 of 25 and 28 ms,
which is what members had before. On two cores it was as good at one epoch, and had 620 ms against 129 at ten. It is in [research/owncache](../research/owncache/README.md).

**Dividing the keys from a client's first read**, by a sample that grows, did not spare the caches of a crowd. They fetched 1,196 MB against 1,294, in one run each with nine caches. A small sample's error is as wide as a cache's share.
