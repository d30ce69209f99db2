# Catching up after a restart or a wipe

A dense node, of 8 cores and 35 million records, should serve all its shards again under load in 30 s after a restart and 180 s after
a wipe, while its peers stay within the service limits. It took 80 and 244 s, and they refused up to 70% of the operations ([dense.md](dense.md)).

## The roofline

| | Must move | On these machines |
|---|---|---|
| A restart | R10 has it read and hash every key and value hash once: 3.7 GB, and about 15 core-seconds | 6 s at the 600 MB/s that small reads reach |
| A wipe | 8.1 GB through the network, once, and 11 GB onto its disk | About 30 s at the 300 MB/s of the network's tunnels |

## A restart

It read each shard to load it, and then again with its values to repair it. The peer read and hashed each page that differed, and sent all its keys.
Ten seconds of load change half of a node's pages, so "only the pages that differ" saved little.

| Option | Outcome |
|---|---|
| Peers keep the missed batches in memory | 30 s are 200 to 400 MB, on nodes that have just taken on half as much again. Not built |
| Peers keep their WAL for an absent member | It leaves no gap in the history. But a write costs as much to replay as it did the first time, so five minutes would take the returning node 300 core-seconds, and each page must still be checked. Not built |
| The peer compares two versions of each page | It needs nothing new of the store, but the peer reads two heads for each page. Not built |
| **The peer sends the rows that are newer than the asker's batch** | Chosen. Rows have their batch, and blocks the range of theirs. After a short absence they are all pending, so the peer reads only the values |

They are a hint. The asker merges them into its own page and hashes that, which is the check that R10 wants anyway, and writes them only if the digest is
right. A page that is not goes through the old three rounds. That covers a liar, damage, and deletions that have left the peer's window.

So a load now reads only the page list. A shard that turns out to have all its batches has its pages checked on their own, and serves and attests only after that.

## Why 3,391 attempts failed

Each attempt asked for the newest sealed cut, and a peer serves only what its store has committed. An overloaded peer's commits lag by more than an epoch, so it
never had the newest, and the next attempt asked for a newer one still. With the peers' stores slowed in the simulation, a wiped node failed 111 times in a minute, and never finished.

A peer now says "not yet", and the repair keeps to its cut and its batches. At first it also keeps its turn, since the next shard would only come too early as well.
Asking for an older cut would guess at the lag, and serving uncommitted versions would need the loop's state.

## A wipe

With that mended, the peers still refused three quarters of the writes during a wipe. Eight repairs each kept 16 requests under way, so a peer had 64 at once, of
about 5 MB each. It ran short of memory, and spent half of its CPU time collecting and sweeping. The wiped node was 80% idle.

| Change | Why |
|---|---|
| A node's repairs share one window, and a peer answers a few requests at a time | Bounds the peer's memory, whoever asks |
| A reply is encoded as it is read | One copy fewer, and no list of records |
| Whole pages go straight to tables | Through the log each byte was written twice and read once, under one lock, and each row was held in memory |
| A dead node's shards go to both backups | One had got them all: 59 primaries against 37 |

Those four, measured together, gave 56 s. But the peers' read p99 was 32 to 56 ms from the start of the copy. After 30 s the planner took the busier peer for slow and
moved its primaries to the other, which ran short of memory and refused a quarter of the writes for a minute. So a copy that nobody waits for now yields to the peer's
bursts of computing, and a node that shares shards with a recovering one is not judged slow.

## A second death

A restarted node repaired its shards in the order of their numbers, two at a time. When another machine died, the shards that the two shared waited behind
the rest, and held writes for 12 to 19 s. Those now go first, on turns of their own. Our first version took a member that it had not yet heard for absent, so that at a start every shard came first.

On eight machines of four cores at 80,000 writes a second, a second machine was stopped about 8 s into the first one's restart. The slowest write took 4.6, 4.4 and 6.9 s, and the last run had 6 refusals.

A backup that lacks a batch also asks the other backup for it, and then waits before a repair. It once did so for each new cut, so with epochs of half a second the wait never ended. It now asks once for each gap.

## Results

Three machines of 8 cores held 35 million records each in 1,328 MiB, under the registry mix with as many deletes as inserts. The node's cache was dropped
each time, and it was timed from its death until it was ready. The rows are in the order of the changes, and other work made writes cheaper between them.

| Build | Offered/s | Restart, s | Wipe, s | Meanwhile |
|---|--:|--:|--:|---|
| Before | 20,000 | 80 | 244 | Up to 70% refused |
| Changes, one check, and a repair that keeps to its cut | 22,000 | 16.2 | 115, the end unloaded | 29,000 refused around the restart, and three quarters during the wipe |
| One window, straight to tables, shared failover | 22,000 | 11.4 | 56 | The restart refused nothing. Reads were slow during the copy, and then the planner overloaded a peer |
| The copy yields for up to 50 ms | 40,000 | 13.6 | 174, the end unloaded | About 2% refused: two nodes cannot lead that much |
| For up to 20 ms, and the shards that it is to lead go first | 30,000 | 12.0, 11.4, 14.8 | 125, 136, 143 | Nothing refused. Over each of the two runs, p99 was 2.55 to 2.68 s for acknowledgements and 14 to 15 ms for reads |

In the last row the worst ten seconds had 3.5 s and 32 ms, and the load ended 35 s before the third wipe did. A wiped node now leads its own shards again after 45 s,
and its peers are then little busier than usual. So **the targets are met at 30,000 writes a second. At 40,000, which three nodes hold, the other two miss the limits.**

A wipe runs at under half of the speed that we saw without yielding, which is the price of the peers' reads. A restart spends up to 4 s opening its store, and up to an epoch waiting for its first notice.
