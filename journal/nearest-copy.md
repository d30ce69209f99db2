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
