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
