# The hot shard at 100,000 proofs a second: missed

The target was 100,000 single proofs a second at a p99 of 10 ms, on six cores, beside 20,000 writes a second. We reached neither the rate nor the
latency. "The release" is v0.1.0, and [cheap-proofs.md](cheap-proofs.md) has what changed.

## The runs

Three virtual machines each ran a node and a sealer on two pinned cores, with two more for the network's tunnel. Four machines of six cores sent the
load for 20 or 25 s, from a cold start. Their hosts grew busier through the hour, so only neighbouring rows compare. The figures are the first load machine's.

| In order | Offered reads a second | Read p50 | p99 | Failed reads | Server CPU-seconds in 20 s |
|---|--:|--:|--:|--:|--:|
| First version | 50,000 | 4.4 ms | 258 ms | 0 | 83 |
| First version | 100,000 | | | 17%; 83,000 a second were served | 113 |
| The release | 50,000 | 6.0 | 74 | 0 | 84 |
| First version, 1,000 writes | 20,000 | 3.5 | 26 | 0 | 48 |
| First version, 1,000 writes | 100,000 | 19 | 671 | 0 | 94 |
| Now | 50,000 | 4.7 | 120 | 0 | 80 |
| The release | 50,000 | 4.6 | 105 | 0 | 86 |
| Now | 50,000 | 28 | 335 | 0 | 89 |
| The release | 50,000 | 5.6 | 162 | 0 | 88 |
| Now, with more turns | 50,000 | 27 | 1,051 | 0, but 3% of the writes | 80 |
| The release | 50,000 | 122 | 2,046 | 2.4% | 86 |
| Now, with more turns | 100,000 | | | About 40% | |
| The release | 100,000 | | | Not counted; it did not finish | |

At 20,000 reads and 1,000 writes the best seconds had a p99 of 7 to 10 ms, so this network leaves no room under 10 ms. Two builds that behaved alike gave 120 and
239 ms in runs two minutes apart. What the rows do show: CPU time is about the release's, though writes are now signed, and the tail is no better and often worse.

On three crowded cores of one machine, at half of those loads, the tail was clearly worse in all three turns: a p99 of 203 to 2,087 ms at 25,000 reads a second, against
the release's 9 to 35. In runs that we then watched by the second, it came from the first one to three seconds, and most later ones had 13 to 55 ms. The new store reads
each page's values from the disk once, where the release found them in the kernel's cache, and the cores were half idle meanwhile. That disk was shared with much other work.
Eight times as many turns for hot reads changed nothing, so we took that out again. Reading a shard's values in long runs as soon as it turns hot is the next thing to try.

## Where the time goes

At saturation a read took 42 us in the node: 11 in two system calls, 15 in the rest of HTTP, and 16 for the proof. Writes add 13 for each read. The target needs about 28 in all.
The profile is flat, and nearly every line of it is a wait for memory.

## Wrong guesses

- **The first version's hot reads cost more than the release's**: 19 us for a proof against 13. It looked in two maps, compressed the opening again for each reader, and took
  ten allocations. Openings are now kept compressed with their page beside them, pages are searched by eight bytes of each key, and scratch memory is pooled. We have no clean figure for that step.
- **Its cache used three eighths of its memory** for what a holder needs at once, which is this epoch's pages and the next one's. Under overload, clients spill onto every holder, and it no longer fitted.
- **Hedging a hot shard's reads after 10 ms made things worse.** The next holder has that page cold and no time to spare. With it p99 was 811 and 1,580 ms, where the runs just before had 239 and 175. An earlier
  pair had pointed the other way, 122 against 283. A shard whose keys the client divides now waits 200 ms, as before.
- **We blamed the pace** for spikes in every other second, and made it more patient. A log line showed that it had not acted at all in those runs. The spikes come with the round of writes, and the release has them too.

## Turning hot with mirrors

The same load on six such machines, so that the shard gets three mirrors. There is one run of each.

| Writes a second | Failed reads, the release | Now | Read p99, the release | Now |
|--:|--:|--:|--:|--:|
| 1,000 | 0 | 0 | 1.8 s | 0.6 to 0.9 s |
| 20,000, on busy hosts | 3.6% | 1.1% | | |

With three nodes alone, no read failed in any of ten runs at 50,000 a second. With mirrors some still do when the members are short of CPU: the pace then falls
until the copies are made, and the load's limit on reads under way is reached first. We did not run the pace on one-core machines by the dozen, where the old rests were tuned.
