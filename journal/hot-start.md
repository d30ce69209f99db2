# Why a hot shard began slowly

This follows [steady-hot-shard.md](steady-hot-shard.md). The target is 100,000 proofs a second on six cores beside 10,000 writes, with a p99 of 50 ms in the first
two seconds and 10 ms afterwards. **The first is now met. The second is missed**, by a spike at each seal.

Unless a figure says otherwise, it is from a quiet machine of 32 cores **without AVX-512 IFMA**. The cluster was that of `scripts/hot-shard.sh`, and each run took 6 s.
We printed the p99, the reads served and the cores in use for each 100 ms. That showed at once that the cores were half idle while readers waited.

## The floor

A steady read takes about 29 us, half of it in the kernel. So the load needs three cores. Without IFMA, a shard's 2,860 openings take another 170 ms after each seal, and its
180 leaves 300 ms if it has none. Spread over all six cores, the openings would delay readers by about 5 ms, and the leaves by 60. So the leaves must be ready, and all cores must be usable.

## What was in the way

| Found | Changed |
|---|---|
| A shard that nobody had read had no leaves. The first 100 ms served 300 to 700 reads | A primary makes them while the shard has no writes |
| Clients shed keys to the backups after 120 ms. Families go by slot and not by key, so a third of the keys needs every leaf, and a backup made them all again after each seal | Clients wait for 300 ms. A backup that is read steadily keeps its own terms, unless it is flooded |
| `dev` gives each node two of the six cores, so the primary had three workers at most | A flood may use the machine's other cores, within the process's threads |
| A client has 96 requests under way, which made three rounds of 32 | Rounds of 8 on several cores, and help after 200 us |
| A new worker waited in its maker's place for the next goroutine. Another thread sleeps before it takes one from there, and our timer slack makes that a millisecond | Its maker yields. This follows from how the runtime works, and we did not time it |
| Every proof held the shard's one mutex for 3 us | Readers share [a lock of our own](#the-lock) |
| The cache of openings was sized for one epoch, had three ways, and was emptied when it grew | It has eight ways, grows when it loses entries that are being read, and keeps the rest |
| Linux takes 20 to 40 ms to double a process's table of descriptors, and a new flood passes 64 and 128 in both client and node | Both lengthen it beforehand |

Each row below is three runs, and the first is nine. "Refused" means over 1% of that stretch. The steps ran on different machines of one kind, so the changes within a step have no figures of their own.

| Build | Served in the first 100 ms | p99 in the first 2 s, ms | The worst 2 s afterwards |
|---|--:|---|---|
| Before | 300 to 700 | Refused | 83 to 142 |
| Leaves, patience, small rounds, the cache, and a `sync.RWMutex` | 1,600 to 2,300 | 261, refused, refused | 104, 142, refused |
| Also borrowed cores | 3,800 to 6,600 | 79, 165, refused | 177, refused, refused |
| The same with 240 requests under way, not kept | 1,000 to 2,100 | 117, 196, 248 | 112, refused, refused |
| **Our own lock, and the table of descriptors** | 7,500 to 9,900 | **30, 14, 17** | **135**, 25, 29 |
| The same just after a restart | 8,100 to 9,900 | 22, 28, 13 | 26, 14, 17 |
| The same with ten epochs asked for, of which such a run has four | 6,000 to 9,900 | 15, 47, 11 | 17, 14, 10 |

In the last three rows nothing was refused, no answer was wrong, and acknowledgements had a p99 of 2.3 to 2.5 s. During the first run of each, the machine waited 8.6 s in all for its host.
What remains comes in the 100 ms after a seal. We take it to be the openings, and have not run it with IFMA.

### Ten real epochs are not yet steady

Two shared cores with IFMA took 25,000 reads and 6,000 writes a second for 26 s. That is 1.8 times the target's writes for each core. In turns, the worst 2 s had 26, 203 and 192 ms
before these changes, and 370, 88 and 17 after. Nothing was refused.

**A fourth run, under `perf`, collapsed for 20 s**: a quarter of the reads were refused, and over 1% of the writes failed. The primary lagged for 300 ms, so the client shed keys to the backups. A backup makes a
whole leaf for each opening in an old epoch, and leaves and their groups then took 14 us for each read that was offered. All three members shared the cores, so none looked quicker, and no key came back.
Keeping old epochs with the primary should cure that, and would cost capacity where members have machines of their own. Caching those leaves would cost only memory. The second was then built.

### Keeping what old epochs' readers make

Stopping the primary for 0.4 s brings the collapse on. In its profile the leaves took 1 us of a read, and the groups 5.8: a backup keeps only coarse copies of old epochs, and made the terms of 256 slots for each opening.
A node now keeps the last 4,096 groups and leaves that readers made, by the U that they add up to. Openings then fell from 9.5 us to 2.4.

| After such a stop | Before | Now |
|---|---|---|
| 25,000 reads a second: seconds with a p99 over 50 ms | 3, and 2,125 refused | 2 |
| The same while other work slowed the machine | 5, 4 | 3, **6** |
| 16,000 reads a second, in turns | 2, 2, 1 | 1, 2, 1 |

So that cause is gone, but cores that are nearly full still take seconds to clear a backlog. The last two rows also have half an hour of other changes.

## The spike at each seal

A second client, with 2,000 reads a second, had a worst p99 of 4 to 6 ms while the main one had 24 to 34. So the wait is mostly in the main client's queue: its 96 requests carry 100,000 a second only while each takes under a millisecond.
With 192 it had 46 and 29 ms, against 32 and 31, since the cores are full for those 50 ms.

A node now opens a very hot shard's slots once the main round's batch is computed, and a reader adds only the top levels. A wrong guess of the cut costs only time. With IFMA, opening after a seal fell from about 25 ms to 9.
These runs took 20 s on the six cores, in turns. In an earlier set the host took cores away in four runs of six, and both builds were then overloaded.

| | p99 in the first 2 s, ms | The worst 2 s afterwards | The whole run | Seals, of ten, with over 12 ms |
|---|---|---|---|---|
| Before | 76, 20, 19 | 43, 32, 51 | 41, 21, 28 | 9, 10, 10 |
| Opening ahead | 25, 23, 28 | 17, 16, **28** | 11, 8, 13 | 3, 1, 2 |

**So the target of 10 ms is still missed.** We did not find out what is different about those seals.

The same second client had a p99 of 3 ms beside the crowd shape, whose own clients had 23 to 40. So that tail is the load generator's. Just after a preload, 8,000 reads a second for each core now had 7 to 8 ms in four quiet runs, and 19 and 149 in two that were not.

## The lock

We first used a `sync.RWMutex`, with a short spin before it. That **made things worse**, and at first we took it for overload. Reads were late whenever a batch was being applied, and twice writes were refused.
A batch takes the lock for each page. Go hands an `RWMutex` to goroutines that are still asleep, so after the first collision each page cost a round of wake-ups.

`BenchmarkLooksBesideApply` has three readers beside batches of 5,000 writes. It ran in turns on four busy cores with IFMA.

| Lock | A batch, ms | Lookups a second, thousands |
|---|---|---|
| `sync.Mutex`, as before | 99, 77, 87 | 91, 102, 98 |
| `sync.RWMutex`, in commit c342407f | 503, 566, 478 | 188, 204, 174 |
| **A count of readers that only running goroutines change** | 28, 27, 28 | 301, 289, 280 |

## Mirrors

In the first full-size run, mirrors served after 2 to 3 s, and yet the reads took 14 s to reach 50,000 a second. Its logs showed ready mirrors overrun at 700 to 4,200 reads a second.

| Found | Changed |
|---|---|
| While mirrors copied, clients sent all reads to one backup. That dated from when backups were warm. It is also the node that sends the copy | Reads stay where they are |
| Every holder slowed its readers to as few as 2,000 a second while any mirror copied. So ready mirrors stayed overrun, and that brought the next wave | Only members do |
| A full node dropped the pages that it copied, and read them back | A mirror's pages rank with those that the node leads |
| With one client, mirrors were granted only after 2 s, since its 96 requests are no backlog | A port also counts as behind when its rounds fill 80% of its cores |

We measured only the first, with the second row of the table above. Eight nodes of one core each got 50,000 reads a second.

| | Served in the first second | Reads refused | Acknowledgement p99, s |
|---|---|---|---|
| Before | 6,500; 5,000; 6,000 | 80,000; 67,000; 59,000 | 2.5, 2.3, 2.3 |
| After | 20,500; 20,000; 27,000 | 49,000; 56,000; 32,000 | **3.3, 3.3**, 2.5 |

Both had the full rate after about 3 s. The late acknowledgements are why the last change was made: the primary was full without knowing it, and so did not slow its readers. That it cures them is not shown.

## Not built

| Idea | Why not |
|---|---|
| A crest that also has its boughs' offsets, so that a reader touches an eighth of the page | About 1 us of 29, and nothing once the next batch has changed the page |
| No shedding to a backup on the same host | It would help only `dev`, and harm nodes that are pinned to cores of their own |

On two cores that all three members shared, a flood beyond their capacity still got some writes refused, before and after these changes.
