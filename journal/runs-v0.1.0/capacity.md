# Capacity

A plan for 3 billion records on 30,000 nodes. **Shardroot has not run at that size**; the largest
[real run](many-machines.md#1000-machines) had 3,000 nodes on 1,000 machines and 100 million records. It took this plan's
writes and reads, and missed the limit for the reads' tail. Each figure is marked:

- **measured**: on one virtual AMD EPYC machine of 32 cores, in a single run unless it is a range. The crowds of nodes and
  the sealers are of commit `8627fbd`, with AVX-512 IFMA, and the rest of earlier builds without it;
- **computed**: it follows from the formats;
- **extrapolated**: a measured figure, scaled linearly.

The plan has 32-byte keys, 200-byte values, 8,192 shards of 4,096 slots, five sealers, and 200,000 writes and 50,000
reads a second. A shard then has 366,000 records and takes 24 writes a second. The 24,576 replicas leave 5,424 nodes
spare, for splits, mirrors and replacements.

## A node with one replica

| What | Figure | Basis |
|---|--:|---|
| Disk for records | 120 MB | Extrapolated from 324 bytes a record; leave room for the window and for compaction. While 4 GiB are free, obsolete tables stay as `*.trash` for 90 s or more |
| Its slice of the opening key, and the manifest | 1.8 MB, 0.4 MB | Computed |
| Memory when idle | 30 MiB | Measured, with eight empty replicas |
| Cache that holds every page | 49 MB | Extrapolated from 134 bytes a record; the cache gets 30% of the budget |
| Memory budget | 512 MiB; 3 GiB to serve a hot shard | Extrapolated |
| CPU when idle | 2% of a core | Measured, with eight replicas and twelve peers |
| CPU under load | 5-6% of a core | Measured with eight replicas at 67 writes and 17 reads a second, three times this plan's load on a primary, on shards of about 1,000 records |
| Loading after a restart | 0.7 s of CPU | Extrapolated from 1.9 us a record |
| Repair after a wipe | 2.3 s of CPU | Extrapolated from 6.3 us a record |
| Connections | Two peers and one sealer, and clients | Computed |

By these figures one core is ample, and ten times fewer nodes with eight replicas each would do the same work.

## Hundreds of real nodes

`scripts/crowd.sh` starts five sealers and three nodes on each of many loopback addresses, all at once, with the
opening key on one sealer only. Each column is one run.

```sh
scripts/crowd.sh 100 820 --records 400000 --rate 20000 --duration 30s --batched
```

| Measured | 300 nodes | 900 nodes |
|---|--:|--:|
| Shards | 820 | 8,192 |
| First start, until every replica is in service, s | 5 | 19 |
| The same after all restart, s | 6 | 7 |
| Writes and reads offered a second | 20,000 and 5,000 | 1,000 and 250 |
| Acknowledgement p99, s | 2.52 | 2.62 |
| Read p50 and p99, ms | 0.6, **35** | 1.5, **77** |
| Longest root gap under load, s | 2.05 | 2.24 |
| Cores used by all servers | 11 | 22 |
| A node's memory, MB | 53 | 45 |

Nothing was refused and no answer was wrong. **Read p99 misses the limit of 25 ms**; here 100 or 300 machines' worth
of nodes share 32 cores with the load generator.

## Sealers

Five real sealers, each held to four cores, ran against stand-in nodes. Those have a node's certificate, transport and
back-off, and attest all 8,192 shards three times an epoch. No relays are needed: at 30,000 nodes the last has its
signed root less than a quarter of an epoch after the seal fell due.

```sh
go build -o research/standins/shardroot ./cmd/shardroot
go run -C research/standins . -dir /tmp/crowd -nodes 3000 -slots 64
go run -C research/standins . -dir /tmp/crowd2 -nodes 30000
```

| Measured | 3,000 nodes | 30,000 nodes |
|---|--:|--:|
| The leader's cores | 0.5 | 1.0 |
| A follower's cores | 0.3 | 0.85 |
| The leader's MB a second, in and out | 8.3, 6.5 | 9.5, 9.1 |
| A follower's | 2.9, 3.3 | 3.1, 6.0 |
| The leader's memory, GB | 0.5 | 1.1 |
| From when a seal falls due to the last node's notice, median epoch, s | 0.24 | 0.29 |
| The same, worst epoch | 0.29 | 0.41 |
| All start at once with empty disks, until every shard seals, s | 11 | 54-55 |
| Longest root gap meanwhile, s | 2.00 | 2.00 |
| All restart at once, sealers too, until every shard seals, s | 7 | 25-39 |
| The root gap across that restart, s | 5.5 | 10-23 |
| Root gap when the leader is killed, s; every shard seals in that epoch | 2.10 | 2.07 |
| 1,000 nodes fetch the whole shard map at once, s; the root gap stays 2.00 | | 29 |
| Shards that miss one epoch when a follower is paused | 0; 36% in an earlier build | 23% |

"Every shard seals" means in two epochs running, with every node notified. Root gaps here are between the times that
the roots state.
After a restart of 30,000, the last notices are up to 10 s late until the nodes have reconnected.
All of this ran over loopback, so a full network link has not been tried.

For 30,000 nodes give each sealer a machine of its own with 4 cores or more, 8 GB and 1 Gbit/s, and allow it 100,000
open files. It is home to a fifth of the nodes, but after a disturbance most nodes may hold a connection to it for
half a minute.

| A sealer's disk | Figure | Basis |
|---|--:|---|
| The opening key, 12,288 shard numbers | 23 GB | Computed |
| Tables for a window of 150 epochs | 0.5 GB | Computed |
| The root log | 6 GB a year | Computed |

## Starting

| What | Figure | Basis |
|---|--:|---|
| Making the opening key, for each party | 30-40 minutes of CPU | Extrapolated from 34-49 us a slot |
| `init` for 10,000 machines of three nodes, with 16 slots a shard | 21-25 s | Measured |
| The folder of a machine with three nodes | 30 KB | Measured |
| Manifests and slices that the sealers send to new nodes | 27 GB, in about 2 minutes | Computed, at 48 MiB a second from each |
| Key that the first sealer sends to the others | 92 GB, in 12 minutes | Computed, at 1 Gbit/s |
| The shard map, which a client fetches once | 3.6 MB | Measured |

Start every machine at once, or in any order. Roots begin when four of the five sealers are up, and a shard takes writes
when two of its nodes have its slice. Keep the first sealer up until the others log `holding the whole opening key`.

## Failures

With 1,000 machines of three nodes, from `go run -C research/placement .` (simulated):

| Machines down | Chance that some shard has no quorum | Such shards, on average | Chance that some shard has no replica up |
|--:|--:|--:|--:|
| 2 | 1.2% | 0.05 | 0 |
| 5 | 11% | 0.5 | 0.01% |
| 10 | 42% | 2 | 0.2% |
| 50 | 100% | 58 | 21% |
| 100 | 100% | 228 | 86% |

At any size, when a share p of the machines is down, about 3p² of the shards have no quorum. They keep their last
commitment and refuse writes, and roots go on.
