# A hot shard needs no work ahead of the seal

This replaces the tables of ready slots and the guessing of cuts in [hot-shard.md](hot-shard.md) and [read-path.md](read-path.md). Commit `ab04c025` is the last that has them.
The target is 100,000 proofs a second on six cores beside 10,000 writes, with a p99 of 50 ms in the first two seconds and 10 ms afterwards. **It was not shown here.** [hot-start.md](hot-start.md) goes on.

## The problem

A hot shard's holders kept every page whole, with its tree, for each epoch: 45 MB of fresh memory each time, and 2 GB over ten epochs. That was made ahead of the seal, from a cut
that the primary had to name early. It made the steady state cheap, and could do nothing for the first epoch.

Six cores have 60 us for each read. If a slot's *first* proof costs less than that, no queue forms, and nothing needs to be guessed. [Gathering](gathered-reads.md) brought it within reach.

## What to keep of a page

Three nodes shared two cores, under 33,000 reads and 3,300 writes a second. These are single runs, in us for each read, on a shared virtual machine.

| Kept for each page and epoch | Proofs and openings | Work ahead | All that the nodes do | Memory for an epoch, by count |
|---|--:|--:|--:|--:|
| The whole page, before gathering | | 1.9 | 47.7 | 45 MB |
| The whole page | 7.1 | 1.7 | 34.8 | 45 MB |
| Only the opening | 12.8 | 0 | 36.6 | 1.2 MB |
| **The opening and a crest** | Not profiled alone | 0 | | 2.4 MB |

With only the opening, 8.7 us went to hashing the page's 128 leaves. A crest is the 14 hashes at the top of the tree, so a reader hashes 16 leaves. A page is still kept whole
by its 256th reader, or by its fourth if it is over 32 KB or not in the store's cache. So very popular keys and very large pages cost what they did.

## What the first second is made of

We printed, for each 100 ms, the p99 beside what every core did.

| Found | Changed |
|---|---|
| The client sent two thirds of the keys to backups at once. Each read about 100 MB from its disk, and p99 was 400 ms | Keys stay with the primary, and leave a strip at a time: 182 ms |
| The primary's own cold work is 47 ms of CPU time, for leaves and openings. By then the client had moved most keys away, and the primary stood half idle | It sheds nothing until it has lagged for 120 ms |
| After a restart the primary had no values, and p99 was 1.8 s, in a run that also had the first row's fault and a lost wake-up | An idle node caches the values of shards that it comes to lead, while its cache is under half full: 133 ms |
| Nearly every later spike was a first touch of a huge page, which takes these machines about 7 ms | A yielding thread touches the heap's next pages first |

The last change alone, in three turns at 30,000 reads a second, took the worst later two seconds from 47, 65 and 69 ms to 39, 24 and 49. It did nothing for the first two: 151, 98 and 201 ms
against 157, 120 and 168. It holds a 64th of the budget more, at most 96 MB, in nodes of 1 GiB or more whose heap is under half of that.

## The result

`scripts/hot-shard.sh` ran at about a third of the target: two cores for the servers, two for the load, 30,000 reads and 3,300 writes a second for 4 s. The load's cores were nearly full.
These are single runs, and no read or write was refused. Three more ended without a report, on a busy port or at their time limit.

| | p99 in the first 2 s, ms | Afterwards |
|---|--:|--:|
| Before | 269 | 40 |
| Now | 40 | 39 |
| Zipf keys | 86 | 29 |
| Ten epochs asked for, of which so short a run has three | 26 | 27 |
| Just after a restart | 18 | 9 |

The one comparison on six quiet cores was spoilt by [a lost wake-up](gathered-reads.md#what-went-wrong), and had a client that divided the keys at once. At 100,000 reads a second for 6 s,
the old design used 28 to 29 CPU-seconds and the new one 23 to 25. The old one dropped 1,800 to 6,700 reads at the start and then had a p99 of 9 to 25 ms. The new one dropped 5,600 to 64,000, and had 160 ms or more.

## Mirrors on busy machines

In [the rehearsals](full-size.md) every run missed the limits while most machines copied the hot shard. Holders that are overrun cannot tell how much is held back, so the planner gave 48 times their room.
That is cheap on idle machines. On busy ones a copy makes every shard late, and there 5,000 reads a second were enough to set it off.

Nodes now report how much of their machine is taken. Those over 40% come last, and only as far as the counted reads call for. In the planner's model of 200 machines that are 60% busy, 5,000 reads a second
start 8 copies, on the machines that hold nothing, and 50,000 start at most 24 at a time. Before, both started 128. The price is that a true flood on a busy registry takes several waves to serve.
