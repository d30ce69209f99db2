# Reading from the nearest copy

## The problem

In three sites 90, 150 and 220 ms apart, each with a copy of every shard, the median read took 91 ms, and 151 with a site cut off. A one-shot `get` took 0.4 to 0.5 s.
The Go client asked the primary, wherever that was, and the TypeScript client its first seed. The floor is one round trip within the site.

Two things make it harder than sorting by latency. A client of 30,000 nodes meets most of them once. And a read costs a backup several times what it costs the
primary, so mistaking load for distance sends reads to the dearest place just when the cluster can least afford it.

## What a distance is

| Option | |
|---|---|
| A setting that names the reader's site | Not built. A reader should need none |
| An average of each node's latency | Not built. It follows load, so it would move a busy primary's reads to cold backups |
| The least latency of the last seconds | Not built. With one read a minute for each node, one cold page makes a node far, and then nothing asks it again |
| The TCP handshake alone | The kernel makes it at any load. But a proxy in front of a far node makes it look near |
| **The handshake, lowered by any reply, and raised only by a survey** | Chosen |

A survey is up to three empty requests, 20 ms apart. Eight slow replies in a row prompt one, or a single one if nothing has borne out the handshake. The distance rises
only if all three take 15 ms longer than it. A node that reads pass over is surveyed at gaps that double to 8 s. Distances within 3 ms, or an eighth, count as equal.
TypeScript cannot see handshakes, so there a distance counts after three replies.

## Strangers

The shard map and referrals name each node's site, and the nearest that the client has measured there stands for the rest. The name is only a hint.
If a quarter of a site's last sixteen nodes are far, as when a registry that spans the world names no sites, the Go client tries strangers a millisecond apart until a handshake ends.
That costs at most one more read for each node, since each try meets one. TypeScript has no such race, and learns unnamed nodes four at a time.

## A first read

It was a handshake, then the map and the root, then a handshake and the key: four round trips, to random sites. Now handshakes to the seeds race, and the first gives the map.
If the map and the root have not come in 10 ms, the key is asked of three seeds beside them. Such an answer is used only where the read would have asked that node anyway,
and only if it is no older than the first root. If a seed names the holders, the read does not wait for the map.

We did not drop the first root, which had [let old values pass](bugs/witnessed-first-read-is-stale.md). It now matters more: a third replica often serves the epoch before
for a moment, and only that root's floor makes a `get` that follows a `put` wait for it.

## What nearness costs

A client that asks one node would not notice that the node is cut off from the sealers, and would read its last epoch for five minutes. Reads of other shards used to show that.
So when the latest root is over 5 s old, the Go client asks two far nodes for theirs. One read for each root waits up to 0.4 s to hear.
The TypeScript client always asked one seed, and still has no such check.

## Figures

`research/sites/sites.py` delays packets between three network namespaces on four cores of a busy machine. Each cell has three runs of 15 s, with the two clients in turns on the same
server program. The old client is that of 51a60811. Go read 50 or 100 keys a second beside 200 writes, and no answer was wrong.

| | Before | After |
|---|---|---|
| Go, another site cut off: read p99, ms | 306, 303, 303 | 3.1, 2.6, 2.4 |
| Go, the leading sealer's site cut off: read p99, ms | 145, 306, 203 | 4.3, 2.9, **33** |
| Go, those six runs: read p50, ms | 1.4 to 1.8 | 1.1 to 1.4 |
| Go, nothing cut off, one run: p99 of reads, ranges and acknowledgements, ms | 39, 325, 3,016 | 5.4, 6.9, 2,987 |
| The slowest write, another site cut off, s | 4.6, 4.2, 5.1 | 4.4, 4.5, 4.5 |
| The slowest write, the leading sealer's site cut off, s | 6.8, 6.7, 6.3 | **6.1, 6.5, 6.2** |
| TypeScript with a far first seed, 40 reads a second, after the first second: p50, ms | 162, 163, 164 | **11, 10, 13** |
| The same: p99, ms | 327, 410, 346 | 16, 21, **63** |
| The command `get`, median of nine, two runs: in a site, ms | 478, 533 | 61, 87 |
| The same, 100 ms from the nearest site | 722, 665 | 237, 284 |

We expected the old Go client's median to be 91 ms, as first reported. At these rates it probably took far primaries for stalled ones, and so found the near copy by accident.
TypeScript's times include the check of the proof, which we did not time apart. Thousands of strangers were tried only with made-up distances, in the tests.

A write that meets the loss of the leader's site still misses 5 s. In one log, peers noticed after 1.1 s, another sealer led after 1.5 s, and the grants were applied after 2.7 and 3.2 s.
The write may have waited for an epoch before all that, and needs a seal after it. The client's share was two far round trips, for the map and for the root that confirms the write.
It now asks the nearest node for that root.

## Leaving a primary that stalls

At first we kept the old rule: a node that had been silent for 10 ms lost all its reads, and for four times as long again, and one read in five could be hedged. That was made for warm backups.
With cold ones, on three one-core nodes at 15,000 reads a second, one stall of 30 ms moved every shard's reads, the backups stalled too, and the cluster did not recover.
A lost wake-up in the nodes' read loop, since fixed, may have caused those stalls.

Hedges and moved reads now share a budget of one in twenty. All reads move only from a node that refuses them, or keeps them waiting 100 ms longer than eight times another's wait.
At 9,000 reads a second, where neither rule collapsed, the p99 was 8.9, 9.8 and 8.1 ms before, and 7.5, 10.5 and 8.0 after. We did not repeat the collapse.

## A hot shard

Each member used to get a third of the keys from the first moment. Now the primary keeps them, and while it lags each backup takes a forty-eighth every 20 ms, from its own end of the shard.
`research/hotshares/even-thirds.patch` has the old design. These are the p99 of the first two seconds, in ms.

| Server cores | Reads a second | Thirds | From the ends |
|--:|--:|---|---|
| 2 | 20,000 | 157, 131, 133 | 98, 34, 56 |
| 6 | 50,000 | 186, 194, 203 | 220\*, 214\*, 179 |
| 6 | 100,000 | 197, 253, 227 | Over 1% dropped\*, the same\*, 218 |
| 2 | 40,000 | 188, 177, 210 | 306, 366, 182 |

In the runs marked \*, the host kept the machine from its cores for 18 CPU-seconds, and in the others on six cores for at most 5. After them we made a primary with over 1,024 reads waiting
shed four strips at a time, which only the last row has. There five runs of six had about half of their reads late or more, with either design.

So it is a trade. Starting at the primary wins where the primary can nearly carry the load, and loses where all three members are needed at once. We chose it since most shards that
count as hot, at 1,000 reads a second, never need a backup. Neither design comes near 50 ms at 100,000 reads a second.
