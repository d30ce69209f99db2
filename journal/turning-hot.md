# The first seconds of a hot shard

At [the full size](where-the-time-goes.md#the-full-size-again), a shard that turned hot at 50,000 reads a second was served only after 20 to 30 s. The target is 4 s.

## The timeline

This is from the logs and counters of that run. The hot keys lay in three shards, which had about seven members between them.

| Step | Took | Floor | What was in the way |
|---|--:|--:|---|
| The first shard's primary reports an overrun | 0.15 s | 0.1 s | Nothing |
| Its 75 caches are told | 0.15 s more | 0.05 s | Nothing |
| The same for the other two shards | 1.7 s | 0.2 s | A node counted as overrun only if the hot reads outnumbered its writes. It takes 1,700 to 2,500 writes a second, and can answer only 1,400 cold reads |
| The members send one copy | 15 to 20 s, at 8 MB a second each | About 1 s, at 6 ms a MB with 40% of a machine | **They answered 600 to 1,460 reads a second all the while,** and their machines had no idle time |
| Clients clear their backlog | Until 22 s | As long as the wait | The load machines can send 1.8 times the rate |
| 2 to 8% of the reads stay late | Until 38 s | | One member fell to 7 batches a second, from 35. Its counters then show a copy of 140 MB |
| 9% stay late in the second minute | | | Two of the five load machines had lost a third to two thirds of their time. The other three had under 1% late in most stretches of 2 s |

The other shards' late writes, 1.4% for 20 s, are about the members' share of all primaries. So both faults had one cause: reads that fell back on the members.

**Why no smaller run showed it.** A read stayed in its cache's queue, unhedged, only if 96 were waiting there. With 17 caches that held. With 100 each queue had about 14, so every read was
hedged to a neighbour that was as late, and then to a member. A member that answered had the client shun the cache, which moved its keys.

## What changed

| Change | Why | By itself |
|---|---|---|
| An overrun goes by the hot reads' share of the node's time, and is looked for every 80 ms for a second | The count of reads could not reach that of the writes | Not measured: one machine's nodes have few writes |
| It needs 256 reads, at first 128, and 2,048 on a node that has just started | After a power cut, backlogs gave 22 ordinary shards 120 caches each | Only in tests. With 256, members at 10% of a core got their caches after 0.7 s, and not 0.25 |
| A read leaves its cache only for one that is answering, and at the start not for 0.8 s. A member gets it after 0.8 s, or 2.5 s at the start, and two at a time. A cache whose page is on its way names no member | The cause above | With 17 caches and members at 10%, the members' proofs fell from 996 to 697 and the lost reads from 26,500 to 19,200. So few caches hardly have the fault |
| Members send pages in key order, clients give each 64th of the keys its own turns, and caches fetch at once the stretches that the primary's readers were all over | In turns, every cache was ready only at the end. Reads that waited for one took all of a client's 2,048 turns | Together, at 14%: 9,000 of 10,000 reads a second were served after 1.5 s, and none was lost. The old program served next to none then, and lost 11,400. Both kept the limit only after 6.5 s |
| Reads at named epochs share the adaptive window, and leave a member's queue. A member refers a read to its key's owner | Each stall opened 96 connections to each cache | Ten epochs at 25%: in time after 2.5 s, against 11.5 s and never. The machine was busier in those two |
| The members' strain and the start's backlog bring no more caches. A machine counts for the square of its spare share | A second wave, from 47 to 77, moved every key and had the shard sent again | It came in two of three runs before, and in none of eight after |
| A primary keeps its strips while they are even | Each page split moved the fences. At the full size 3% of the reads were late at the moment when the caches asked again | Only in a test |

**Not taken.** All 128 caches at once would end second waves too, but a quiet registry would then shed most after 20 s, which is a wave as well. Without homes the pages would take one hop, but each member would shake hands with
128 nodes, which costs as much as its third of the copy. Fetching keys first and values on demand turns one sequential copy into 25,000 random reads a second. Charging each read a measured price needs the tunnel's time, which no process sees.

## On one machine

The runs are those of `scripts/turning-hot.sh` with `MEMBER_PERCENT`, but on a preloaded registry that is restarted for each, and whose members' files have left the kernel's cache.
The figures above are single runs on four shared cores with IFMA, 17 caches and at most 10,000 reads a second.

These had 32 cores without IFMA: 80 nodes, members at 30%, five clients with 50,000 reads a second, and 10,000 other writes. Old and new ran in turns for 8 s. The new had the first five changes, and [two that were later taken out](#at-the-full-size).

| | At most 1% late for a second, after | Reads lost | The members' proofs | Other shards' late acknowledgements, worst 2 s |
|---|--:|--:|--:|--:|
| Before | 5 s, 3 s, never | 82,000; 174,000; 161,000 | 2,900; 4,200; 4,100 | 1.3, 0.02, 4.0% |
| After | **2, 4 and 3 s** | 35,000; 46,000; 62,000 | 1,400; 760; 940 | 0, 0, 0% |

The old program's second run collapsed after its second wave. The new one's first had a third of its reads late for 2 s in its own, and the second's is within its 4 s. Reads are lost because all five clients are one `bench`, which has at most 20,000 under way.

All the changes then ran on a machine that lost a fifth to a third of its time to its host. Of five starts at 50,000, two kept the limit after 3 s, and one with keys by Zipf stayed about 7% late. Of the other two, one was in time after 4.5 s and then stalled again, and one stayed late.
Their primary used all its share. 150,000 reads a second, ten epochs and 200 clients did not recover there. **The aim of 2 s at 150,000 is not shown.**

**The floor.** A MB costs a member about 4 ms: 1.7 to read and frame it, 1.3 to encode and send it, and the rest for openings. So its third takes 0.13 s, or 0.5 s of a quarter core. The last cache was ready after 1.0 to 1.9 s of that.
The difference is the shard's first writes on cold pages, the reads of the first 0.3 s, 16 handshakes and the scheduler. Sending the disk's blocks as they are would save at most a quarter.

## At the full size

This is one run of `019b64c0`, with six load machines for the hot shard. Its keys lay in two shards.

| Step | Before | Now |
|---|--:|--:|
| All hot shards have caches | 1.7 s | 0.4 s |
| The whole rate is served | After 14 s | After 2 s |
| Reads are refused | For 20 s | None |
| The backlog is gone | After 22 s | After 4 s |
| Late reads after that, on load machines that had their cores | 2 to 8% until 38 s, and then under 1% | **5 to 10% for a minute,** with a p99 of about 1 s |
| Other shards' late writes | 1.4% | 0.7%, from 0.2% without the hot shard |

So the start was cured, and two of our changes made what followed worse. Dozens of the caches were on hosts that took 20 to 65% of their time.

**Shrinking hot reads' share as the jobs' lag grows** was meant for a gate that charges a cached read 60 us of the 180 to 320 that it costs. The lag would show the rest. But on such a host the jobs lag whatever the reads do, and over a hundred
nodes held their readers back. Counting every such node as overrun also gave caches to six ordinary shards. Both rules are now in [research/laggate](../research/laggate/README.md), and the gate still charges too little. The other shards' writes had never needed them: those were late at the members.

**Leaving a cache only for one that answers within 10 ms** often found none, and the read then waited 0.8 s for a member. Once the caches are warm, any neighbour that is not silent will now do.

A machine that is over 70% taken, by work or by its host, is now the last to be made a cache. We read those causes from the nodes' logs and from that 0.8 s, and did not separate them.

**A second run, of `c9ce87ec`, was worse.** Reads were refused from 6 s on, and first had about 1% late at 58 s. It differed in more than the program: the first run's writes had split the hot keys into four shards,
which had at least three members in common, and so twice the homes and more openings.

- One of those members was full with hardly a read, and lost a fifth of its time to its host. Its batches fell from 34 a second to 21, and it lost its primaries after 40 s. The last caches had their pages after 6 s.
- Two others answered 600 to 1,600 reads a second that had fallen back on them. They were never behind by the gate's 0.25 s, but those reads ran ahead of every job for the caches. The shrinking share had hidden that.
  A member of a shard with many caches now serves none of its reads while it has any such job.
- Seven ordinary shards got 128 caches each within 40 s, six of them in one second. An overrun now takes 256 reads, and half as many as the node's writes.

**A third run, of `5369df44`, had those two changes and a newly loaded range.** It refused about 1% of the reads for 12 s. Three quarters were late at 4 s, a fifth at 10 s, and 11 to 16% for the other 30 s.
That is still worse than the first run, and we did not find out why.

## A split

Members at 25% made 44 to 77% of the reads late for 2 s. The primary spends about 0.4 CPU-seconds on the split itself, so the halves' first openings are a second late. Caches may answer from the epoch before, and mostly did not.

| With | Late reads, worst half second | For | The members sent, MB |
|---|--:|--:|--:|
| Nothing | 77, 49% | 2 s | 121, 133 |
| Keys stay with their former owners for 4 s, while the new fetch theirs. New homes ask the former homes | 66, 78% | 1.5 to 2 s | 109, 105 |
| A read of a fresh write raises no other key's floor, and is not hedged early | 39, 51% | 1 to 1.5 s | 106, 106 |
| A cache moves all its keys to a new epoch at once | 40, 41% | 1 s | 107, 104 |

We had guessed that the moved keys were the trouble. It was the floors: a split's writes are acknowledged together, a few percent of the reads then need the new epoch, and their pages came first and took whole strips along. What is left we did not find.
With 50,000 reads a second on the starved machine without IFMA, a split still made most reads late for 5 s.

## One shard on six cores

The slowest reads came in the 150 ms after each seal. [Opening ahead](hot-start.md#the-spike-at-each-seal) was meant to prevent that, and had two holes since seals come each second.
It chose the slots that had had eight readers in the newest epoch, which might be 0.2 s old. And at 10,000 writes a second the seal takes the last of three batches, whose opening was skipped or unfinished.

No guess of the cut can be right every time, so the primary now attests a batch only once its slots are open, or 0.3 s have passed. A batch with a date or with parts does not wait, and one that the round will follow is not opened.
Waiting after the seal would have needed no guess either, but would hold up the node's other shards, and a backup could raise the readers' floors meanwhile.

These ran in turns for 10 s, without IFMA, at 100,000 proofs and 10,000 writes a second.

| | p99 in the first 2 s, ms | In the worst 2 s afterwards | Acknowledgement p99, s | The primary's CPU-s |
|---|--:|--:|--:|--:|
| Before | 32, 18, 15 | 37.5, 25.9, 25.2 | 1.6, 1.5, 1.5 | 36, 34, 33 |
| After | 34, 22, 20 | **8.3, 7.5, 8.0** | 1.7, 1.7, 1.8 | 33, 33, 36 |

The second of the new runs opened every batch. Readers then opened under 200 slots in most epochs, of 2,860. The two mends have no figures apart. The first 2 s still have the first openings and the client's new connections.

Over ten epochs on the starved machine, two runs of three collapsed: the client moved keys to the backups, and a read then cost 64 us in place of 39. The third had 61 ms in its worst 2 s. A client now moves none to a backup on the primary's machine.
On one shared core, after the primary was stopped for 0.35 s, reads were over 100 ms in 2 and 1 half seconds, against 4 and 4. Members on one machine that have cores of their own lose that relief. Ten epochs have not been run on six quiet cores since.
