# Repair

One mechanism must serve lag, wipes, corruption and moves (R11), from a peer that is
not trusted, and finish while the shard takes writes.

## Three rounds, each checked before anything is written

The page list is checked against the sealed commitment, a page's keys and hashes
against its digest, and each value against its hash.

The obvious design sends whole pages with their values. We did not build it at first. A page
can be checked only when all of it has arrived, and a page can be very large: 128
values of 1 MiB, or any size once the shard's slots have run out. It would have to be
held in memory or written unchecked. Fetching keys and hashes first bounds every reply
at about 1 MiB, and lets a lagging replica ask only for the values that changed. In
the test, a replica two batches behind on 500 records fetches 7 values. The cost is
that a wiped replica sends each key and hash back when it asks for the value.

Pages are compared with what a scan of the disk gives, values included, and never
with the cache or the stored page list. So a repair does not need to know what is
wrong, and reuses rows whose page list was lost.

A replica that is only behind now asks for what has changed first: see [catching-up.md](catching-up.md).

## No marker for a repair in progress

The plan was to mark a shard as half repaired, so that a crash would leave it unusable
and not wrong. It turned out to be needless. A repair writes only checked rows, as of
the target's batch number. Older versions cannot see them, and they are true. After a
crash the replica is where it was, with its history still provable, and the next
repair, to any later cut and from any peer, has less to fetch. The test crashes at
every reply.

Skipping batches has two costs. The request ids of those batches are unknown, so the
store says from which epoch its notes are complete (R7), and another member supplies the rest
(replication.md). And a lagging parent can write
into a repaired child's gap, which the model test found; see storage.md.

## Outlasting the window

Each request renews a hold on the version at the peer, which lapses when the window
has moved 30 epochs without one. A shard has at most eight holds, so peers cannot stop
its pruning. In the test the source overwrites and prunes everything twenty times
between any two replies.

A peer could make a sound replica repair itself by asking for a value under
a wrong hash, which looks like damage. So the server looks at the page before it
blames its disk.

## Speed

Rebuilding a wiped shard of 100,000 records with 200-byte values takes 6.3 us a record
for both ends together, on one core with disks in memory and no network
(`go test ./internal/node/repair -run xx -bench Wipe -cpu 1`). That is about 19 core-seconds
for 3 million records, before compaction, TLS and the commitment check. These rounds go one
request at a time. A replica that has nothing now first asks for whole pages, 16 requests at once
([mirrors.md](mirrors.md)); pages too large for a reply still come in rounds.
