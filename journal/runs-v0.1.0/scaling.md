# Splits, moves and mirrors, with the thresholds that were measured

Shards follow the keys and the load by themselves. Once an epoch the leading sealer makes a plan of at most 256
changes from the nodes' reports, and seals it with the epoch. Clients follow the shard map, and need no setting.

| Flag of `init` and `dev` | Default | Meaning |
|---|---|---|
| `--split-writes` | 10000 | Writes a second at which a shard splits. |
| `--mirror-reads` | 8000 | Reads a second, for each core of a shard's holders, at which it gets mirrors. |
| `--replace-after` | 5m | How long a node is down, or its disk full, before its replicas are made anew. |
| `--max-shards` | all numbers | No splits beyond this many shards. Equal to `--shards`, it turns them off. |

They are fixed for the life of the registry.

## Splits

| A shard splits when | Where |
|---|---|
| It uses 7/8 of its slots and is growing | In the middle. If it takes appends, at their end, so that it stays full. |
| It has twice the records that its slots are meant for | In the middle. |
| It takes `--split-writes` for two epochs, and most do not go to one page | At the median of its writes. |
| It has 1.5 times the records that a mean node leads, and uses 1/8 of its slots | As above. This spreads a registry of few shards. |

The upper half takes a spare shard number and stays on the same three nodes, so a split copies nothing. Both halves
and their deeds change in one epoch. Proofs for earlier epochs come from the shard that had the key then. Writes to
the shard usually notice nothing, and wait one more epoch if the split misses its seal.

Shards never merge, so a number is spent for good. Once under a quarter of the numbers are spare, a shard must be
that much further past its limit to get one: twice as far when an eighth are left. Meanwhile, and when none is left,
its pages grow evenly, and with them the cost of a write. No write is refused for a full shard. `shardroot status`
shows how many numbers are spare, and says so when there are none.

## Moves

A replica moves in three steps, and the shard has three members throughout.

1. The new node becomes a **learner**. It copies the shard, checks it against the sealed commitment, and follows.
2. It takes the old member's seat. A primary first hands the shard to another member, 32 shards an epoch at most.
   That member keeps opening terms from the epoch before.
3. The old member is **leaving**. It proves the epochs that it has until they leave the window, and then deletes
   the records and its slice of the opening key (R12). A pinned epoch holds that up. It does so also for keys that have
   split off since, and a node that lacks an epoch names the nodes that held the key then.

| Cause, most urgent first | What moves |
|---|---|
| A node is dead, draining or removed | All its replicas, starting with the shards that have the fewest members up. |
| A node is heading for over 1.5 times the mean | Its shards that grow fast or have just split. See [fast loads](#fast-loads). |
| A site has too many of a shard's members | One of them, unless that gives a node over twice the mean. |
| Two nodes differ by 30% of the mean, beyond the weight of the shard that would move | Replicas, from the heaviest to the lightest. Primaries even out in the same way. |

A shard weighs its bytes, plus up to half a mean node for its load. Load counts in proportion to `--split-writes`
or to the mean node's, whichever is more, so skew in a light load moves nothing. Nodes are taken to be alike.

No two members ever share a failure domain. A node takes 256 copies or 128 MiB at a time. For shards that have all
their members it takes 16 or 32 MiB, and up to eight times that from a node that is heading past twice the mean. A
learner's copy yields to reads. Moves favour nodes that already share shards: a node usually has at most 24 peers,
and passes 26 only to save a replica.

When over a fifth of the nodes are down, in more than one failure domain, that is an **outage**. Nothing moves to
even out the nodes, and the wait before replacing is twelve times as long: an hour by default. To replace a node
sooner, [remove it](../../docs/membership.md#retire-a-node). A new leading sealer starts every wait again.

### Fast loads

A bulk load can end before such moves do, so the planner also weighs each node as it will be after 30 s more of its
shards' growth. From a node that is heading for over 1.5 times the mean, it moves the shards that will double in that
time or have just split, the fastest-growing for their size first. Such a shard can have three learners and change
all its members within a few epochs. It goes on splitting meanwhile, and both halves keep the learners. A node takes
512 MiB of these at a time.

| Load | What happens |
|---|---|
| Spread over a narrow range | The first halves move while they are small, and most records are written where they stay. |
| Appends | The end of the log stays on its nodes, and each piece that is split off leaves at once. Its records are thus copied three times. When the load stops, those nodes are light, and take some back. |

The usual moves leave alone a difference that growth is about to even out.

## Mirrors

A shard that is read more than its holders carry gets read-only copies, up to 128. They follow the primary's batches
and attest nothing.

| Step | What happens |
|---|---|
| Notice | A holder reports a shard with 250 reads a second four times a second. It is **overrun** if work queues for its cores and most of it is those reads, whatever their rate. |
| Grant | An overrun shard gets room for 48 times what its holders carry, and its first mirrors do not wait for a seal. Any other gets room for three times its reads with the next seal. A machine gets one holder of a shard at most. |
| Copy | Each mirror fetches its share of the pages from the backups and passes it to the others, so the members send the shard once. The key slice spreads through a tree. |
| Meanwhile | An overrun holder's readers take turns, and leave most of the time to the copy and to the shard's batches. It answers at most 250 requests a second for each core until the mirrors are ready, or for 6 s after their last request. |
| Follow | The primary sends each batch to one mirror in eight, which passes it to the next seven. If that one falls silent, the primary sends to them itself. |
| Use | The Go client probes each new mirror with one read at a time, and divides the keys among the holders that are ready. From twelve mirrors on it leaves the members to the writes. Reads that still wait in the client move to a mirror as it has room. A node that redirects a reader picks one at random. |
| Trim | After ten calm epochs the mirrors go, down to room for 1.5 times the reads, and only as far as their machines stay 40% busy on average. At 60% more come. Neither rule keeps a mirror for under 1/32 of `--mirror-reads`. |

A machine's load is read from `/proc/stat`, so it includes other processes and stolen time. Without `/proc`, only the
rate counts. Reads come before writes on a member that stays overrun: the shard's writes are then slowed, and some
refused. A mirror that is cut off from the one that feeds it, while the primary hears that one, is repaired again and again.

A holder logs `a shard's reads overrun the node`, and each mirror then logs how long its start took:

    msg="a mirror serves" shard=6 after=4.64s wait=0s list=651ms key=1ms check=26ms pages=3.487s rest=0s finish=1ms flush=239ms catch_up=235ms

| Stage | The mirror |
|---|---|
| `wait` | waits for the node's other repairs, or for the next attempt |
| `list`, `key`, `check` | fetches the list of pages and the key slice, and checks the list against the sealed commitment |
| `pages`, `rest` | copies whole pages, and then by repair whatever did not come that way |
| `finish`, `flush` | commits the copy and makes it durable |
| `catch_up` | applies the batches since the copied cut, and makes opening terms |

## Measured

These are single runs of commit `8627fbd`, unless they name an earlier build. Except for the mirrors on real machines, they are of `scripts/scaling.sh` on one AMD EPYC with
AVX-512 IFMA: nine cores for the whole cluster and three for the load (`SERVER_CPUS`, `LOAD_CPUS`), while the
machine's other cores did other work. Reads are batched.

### Uneven keys

`scripts/scaling.sh keys FLAGS` loads 5 million records into the defaults of `dev` on 12 nodes, as fast as they take
them. No write was refused for a full shard. The target is at most twice the mean on any node. A learner's copy counts
for its node and does not raise the mean. A leaving holder's, which stays on disk for the proof window, does not count.

| Keys | Flags | The load took | Fullest node / mean at its end | 18 s later |
|---|---|--:|--:|--:|
| Random | | 22 s | 1.00 | 1.00 |
| A 53-byte prefix | `--prefix TEXT --key-bytes 72` | 40 s | 1.19 | 1.19 |
| Ascending | `--keys ascending` | 46 s | 1.37 | 1.31 |
| 63,642 Debian package names with versions | `--keys FILE` | 38 s | 1.24 | 1.14 |

The script then offers the registry load for 16 s each at 30, 40, 50, 60, 80 and 100 thousand writes a second. About a tenth
of those are superseded. The target is half the rate on random keys.

| Keys | Most offered within the service limits | Read p99 there, and at the next rate | Sealed for each server CPU-second there | Most sealed a second, past the limits |
|---|--:|--:|--:|--:|
| Random | 50,000 | 12 and 31 ms | 7,800 | 87,000 |
| Prefix | 60,000 | 21 and 65 ms | 7,400 | 71,000 |
| Ascending | 40,000 | 8 and 28 ms | 7,500 | 76,000 |
| Names | 60,000 | 23 and 57 ms | 7,300 | 82,000 |

Runs differ by about one step of rate. Ascending keys fail worst past their limit: from 80,000 a second, reads of older epochs
took seconds. By the end they had used every spare shard number, and the fullest node had 1.58 times the mean.

### One appender

`scripts/scaling.sh append`, beside 4,000 writes a second on other shards. The target is 50,000 a second while those
keep the service limits.

| Load | Writes a second | Ack p99 | Read p99 | Refused |
|---|--:|--:|--:|--:|
| The appender, for 40 s | 50,000 | 2.84 s | 5.4 ms | 0 |
| The other shards | 4,000 | 2.73 s | 5.8 ms | 0 |

That takes about 4 server cores, moves included, and the fullest node ends at 1.50 times the mean. With `STALL=6` all
sealers pause for 6 s. No write failed, the slowest 1% took over 12 s, and the backlog was gone within 14 s. On four
cores for both cluster and load, an earlier build fell behind for good.

### Mirrors

The target is 150,000 proofs a second within 10 s, from a shard of 366,000 records that takes 1,000 writes a second,
and again when the hot spot moves. These runs had 71 virtual one-core machines with three nodes each, whose network
ran through a tunnel on that same core, and 16 clients on eight other machines. Such machines differ in speed by up to
a factor of 2. `scripts/scaling.sh mirrors` is the same experiment on one machine.

```sh
shardroot init --dir reg --machines FILE --shards 16 --max-shards 16 --slots 4096
shardroot bench --load hot-shard --prefix a --seed 1 --part I/16 --round N --start-at T --rate 150000 --duration 20s
```

The same load with `--prefix z` began as the first ended, and each spot started without mirrors. The table gives every run of this
commit, as the second from which the full rate was served. The first four shared one cluster, whose three sealers had machines of their own.

| Reads | First spot | After it moved | Reads of the 20 s that failed | Slowest acknowledgement |
|---|---|---|---|--:|
| One proof a request, on new machines | 5th | 5th | 10% | 2.9 s |
| Batched, as the Go client sends them | 4th | 4th | 3% | 2.9 s |
| One proof a request | 4th | 4th | 5% | 2.9 s |
| Batched | 4th | 4th | 1 to 5% | 2.9 s |
| One proof a request, on other new machines | **11th**, past the target | 10th | Up to 39% | 4.6 s |

Until the mirrors are ready the members serve next to nothing, and the load gives up those reads. No answer was wrong, and no write was refused.

On the machines of the last row, the shard also took 50,000 single reads a second for 70 s, while 11 machines were cut off, a backup lost power, and two busy loops
ran on the primary's core. Nothing was refused, acknowledgements took 5.2 s at most, and a history recorded beside it had no violation.

### From 8 nodes to 16 and back

`scripts/scaling.sh grow`: 2 million records in 512 shards, under 10,000 writes a second for 160 s. Within 55 s of the
join the fullest node had 1.17 times the mean, and within 80 s of the drain the new nodes were members of nothing.

| Ack p99 | Read p99: latest / older / range | Worst 10 s of reads | Longest root gap | Refused |
|--:|--:|--:|--:|--:|
| 2.73 s | 5.6 / 7.5 / 12.2 ms | 12.3 ms | 2.05 s | 0 |

The cluster used 2.9 of its nine cores on average. Moves need such room: on four cores, an earlier build missed the limits.

### Disks and planning

In an earlier build, a drained node's store went from 87 MB to 1 MB, with no key slice left. A node that gave up a quarter of its records
still had the space 75 s later: Pebble frees small deletions only as later writes come.

Planning for 8,192 shards takes 6 ms with 16 nodes and 42 ms with 30,000, beside the seal and not before it
(`go test ./internal/sealer/planner -run xx -bench Plan`).
