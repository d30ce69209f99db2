# The runs of commit 4e21f80, beside v0.1.0

This is the whole summary of that release's runs, with its targets and misses. [The manual](../docs/performance.md) keeps one figure for each thing.

## Method

[benchmarking.md](../docs/benchmarking.md) defines the loads and the service limits. The machines were virtual AMD EPYC ones with
AVX-512 IFMA, whose speed varied by a factor of two. Fsync and TLS were on, and no answer was wrong. All were checked, except where noted.
Latencies are p99, and bold figures miss a limit. Ratios are to v0.1.0, run in turns on the same machines.
Every figure is of commit 4e21f80 or an earlier one, so it leaves out [what the fixes in b9282241 cost](cost-of-the-fixes.md).

```sh
scripts/bench.sh plain --batched                  # or crowd, small, dense, hot-shard
scripts/read-cost.sh ./shardroot                  # one read
go test ./verify -run xxx -bench Check -cpu 1     # proofs
go run -C research/bakeoff .                      # other commitments
go run -C research/etcd . -etcd /usr/bin/etcd     # etcd
go test ./internal/testing/chaos -run xxx -bench Failover -benchtime 3x -timeout 30m
```

## Writes and reads

The links give each run and its settings.

| Shape | Sealed a second | For each server CPU-second | Times v0.1.0's | Acknowledgement | Read |
|---|--:|--:|--:|--:|--:|
| [Plain](against-v0.1.0.md): one machine of 8 cores, 2 million records, three runs | 7,300 | 7,700 to 12,300 | 2.1 | 2.4 s | 12 to 14 ms |
| One machine of 32 cores, 8 million records, three runs | 53,300 | 3,300 to 3,500 | 1.3 to 1.7 | 2.6 s | **29 to 31 ms** |
| [3 machines of 4 cores](write-cost.md#the-result), three runs | 35,700 | 9,100 to 10,100 | 1.5 to 1.7 | 2.5 s | 20 to 23 ms |
| 8 machines of 4 cores, 25 million records, 45 s [from a cold start](flow-control.md#a-sudden-load), four runs | 116,000 | 8,900 to 9,600 | 1.3 to 1.4, against one run | 2.5 to 2.7 s | 24 ms twice, **175 ms** twice |
| The same, offered 170,000 a second for a minute, one run | 151,000 | 9,200 | | 2.8 s | **33 ms** |
| [Plain on 128 cores](flow-control.md#128-cores): 32 machines, 100 million records, 96 s, one run | 305,000 | 6,700 | | 2.9 s | 23 ms |
| The same for 5 minutes, two runs | 358,000 | 6,500 to 6,700 | 1.1 to 1.2, against one of 32 s | **3.1 to 3.2 s** | 20 to **52 ms** |
| [Crowd](write-stream.md) of 1,000 publishers, 12 cores, three runs | 20,000 offered | 3,100 to 3,300 | 1.6 to 1.7 | 2.7 s | 17 to **48 ms** |
| The same crowd on 4 cores, three runs | 6,700 offered | 3,900 to 4,500 | 1.9 to 2.3 | 2.4 s | 20 to **35 ms** |
| [Small nodes](fixed-costs.md#the-result): 12 on 4 one-core machines, six runs | 1,680 offered | 4,000 to 4,700 | 2.2 to 2.5 | 2.4 s | 6 to 13 ms |
| [Plain without AVX-512](write-cost.md#the-result), 3 machines of 4 cores, three runs | 20,000 offered | 5,100 to 5,300 | 1.6 to 1.7 | 2.4 s | 21 to 22 ms |

[etcd 3.7.4](against-v0.1.0.md#etcd-on-equal-terms), which proves nothing, took 1.9 to 2.0 times our CPU for a write on the same load with 4 million records, and 2.0 to 2.4 times
without reads, in three turns. It is several times cheaper with few records, and does not make a write wait for an epoch.

[A read](cold-reads.md#the-result) of the registry mix costs the servers 55 to 65 us when its client batches 1,000 a second for each node, which is 0.24 to 0.38 of v0.1.0's. Its p99 is then 13 to 14 ms
at any epoch, of which up to 8 are its wait for company. Sent alone it costs **107 to 159 us**, or 0.44 to 0.83 of v0.1.0's, at a p99 of 3 to 4 ms. Both are three runs on four cores.

[One hot shard](hot-shard.md) on three machines of 2 cores serves 100,000 proofs a second beside 20,000 writes, at a p99 of **0.5 to 1 s** from a cold
start, where the target is 10 ms. Reads fail when the hosts are busy. On 6 cores of one machine it serves **74,000 to 89,000, and refuses 11 to 35% of the writes**.
v0.1.0 serves 65,000 there, and refuses none.

## Many nodes

[Sixty one-core machines](scale.md#a-sixteenth-of-1000-machines-at-twice-the-rate) with three nodes each sealed 26,400 writes a second from 48 publishers
for five minutes, beside 22,000 reads a second of a hot shard. **2.1% of the acknowledgements, 1.5% of the reads and 5% of the hot reads were late**, where 1% may be.

Against [30,000 stand-in nodes](scale.md#a-paused-home), the last notice comes 0.5 s after a seal, and a thousand nodes fetch the shard map in 5 to 8 s.
In one run a paused sealer held up 18% of the shards, and all but 1.5% were sealed within 1.5 s.

## Dense nodes

`scripts/machines.sh dense`, with 35 million records in 1,328 MiB on each node, and batched reads. [The journal](dense.md#where-it-stands) has each run and
what bounds it. [Other workloads](store-workloads.md) have their own entry.

| Run | Sealed a second | For each server CPU-second | Acknowledgement | Read |
|---|--:|--:|--:|--:|
| 3 machines of 8 cores, 2 minutes, three runs | 48,000 offered | 5,000 to 5,100 | 2.7 to **4.8 s; up to 0.3% refused** | **34 to 38 ms** |
| v0.1.0 with 20 GiB, in turns with those | 48,000 offered | 4,600 to 5,100 | 2.8 s | 14 to 18 ms |
| The steady load, 8 minutes, one run | 43,300 | 5,400 | 2.6 s | **42 ms** |
| The steady load, 30 minutes, one run | 35,850 | 5,000 | 2.5 s, then **over 3 s; 0.9% refused** | 21 to **39 ms** |
| The same on 6 machines of 4 cores, one run | 43,500 | Not measured | 2.5 to 2.8 s | 24 to **35 ms** |

The last two give ranges by the minute, after a cold start. In them only proofs were checked, since the load machine had too little memory to compare the answers with the writes.
The refusals came after minute 16, when one machine's disk slowed.

Each write costs its three replicas 38 to 40 KB read and 8 to 9 KB written, and a node's file cache holds 0.2 GB. The disks bound the rate, with two thirds of the cores idle.
**The targets were 6,350 for each CPU-second, and 48,000 a second within the limits on three machines.**

## Restarts

The time from the death of a dense node, with 35 million records in 1,328 MiB and a cold cache, until it serves all its shards again.
The targets are 30 and 180 s. [The journal](catching-up.md#results) has each run.

| Writes a second | Runs | Restart | Wipe | Meanwhile |
|--:|--:|--:|--:|---|
| 30,000 | 3 | 11 to 15 s | 125 to 143 s | None refused. Acknowledgements 2.7 s and reads 15 ms, but **3.5 s** and **32 ms** in the worst ten seconds |
| 40,000, on an earlier build | 1 | 14 s | 174 s | **2% refused, and the other two miss the limits** |

The load ended before the wipes of 143 and 174 s did.

## Proofs

At 3 billion records, on one core. Sizes leave out keys and values.

| Proof | Bytes | Check | Without AVX-512 | In a browser |
|---|--:|--:|--:|--:|
| A record | 411 | 0.5 ms | 0.7 ms | 10 ms |
| An absence | 472 | 0.5 ms | 0.8 ms | |
| A range of 100 | 676 | 0.7 ms | 1.1 ms | |

| One shard of 366,000 records | Shards add up | Proof bytes | Check, us | Write, us |
|---|---|--:|--:|--:|
| Shardroot | Yes | 411 | 489 | 34 |
| PST proof tree | Yes | 989 | 1,351 | 58 |
| Lattice hash | Yes | 23,621,568 | 477,382 | 3.5 |
| Flat KZG | No | 222 | 451 | 17 |
| Verkle | No | 708 | 9,449 | 112 |
| Binary hash tree | No | 622 | 4 | 10 |

## Many keys, and following changes

`scripts/readers.sh` on one machine of 32 cores, with 128 shards and a million records.

| Reader | Median | Worst |
|---|--:|--:|
| 2,000 keys against one root, with `get --keys-from` | 0.14 s | 0.18 s |
| The same in TypeScript, with loading the library | 1.6 s | 2.1 s |
| `watch` behind 52,000 changes a second, on 2.8 cores: from a seal to its last change | 0.8 s | 1.2 s |

[TypeScript](monitors.md#typescript) follows only about 8,300 changes a second.

## Failover

The slowest write on eight servers of four cores, at 80,000 writes a second, which is about 70% of their peak. A machine that dies
only falls silent. The target is 4.5 s, and [the journal](failover.md#a-second-round) has each run.

| Fault | Slowest write in three runs |
|---|--:|
| A machine dies | 3.9 to 4.4 s |
| The leading sealer dies with it | 3.4 to 4.45 s |
| A disk drops to 10 MiB/s | 3.1 to **4.8 s** |
| A machine dies while another restarts | 4.4 to **6.9 s; 6 refused** |

A returning node serves again after 8 to 16 s, with no write refused and reads at up to **31 ms**. With no fault no primary failed over,
but every 10 to 20 s some write missed its seal and took 4.1 to **4.6 s**.

With [one machine of 16 at half speed](capacity.md#half-speed), one run of three met the limit on acknowledgements at 90% of the peak, after 20 s.
**The other two missed it, and refused 1% of the writes.**

## Misses

- A write was meant to cost half of what it did in v0.1.0, and 0.4 of it on small nodes. Only a small, lightly loaded registry gets there.
- Batched reads wait for company, so on one machine of 32 cores they miss their limit at a rate at which v0.1.0 kept it.
- The first second of a hot shard has a read p99 of 180 to 740 ms, against v0.1.0's 70 to 225.
- 128 cores were meant to seal 800,000 writes a second within the limits. They miss them from about 350,000, with two fifths of the cores in use, because sealers that share
  their machines with nodes answer late. v0.1.0 once sealed 410,000 on other machines.
- Offered [five times its capacity](flow-control.md#five-times-the-capacity), a registry goes on sealing about its peak, but reads wait seconds, and it needs 12 s to recover.
  On 128 cores an overload once kept the sealers electing leaders for over 20 s, and the cure is tested only in the simulation.
- Only [v0.1.0](runs-v0.1.0) has run on 1,000 machines, where it sealed 207,000 and missed the
  limit on reads.
- Nothing has run at 3 billion records or 30,000 real nodes, and [a tenth of that size](full-size.md) missed the limits at its share of the load. [sizing.md](../docs/sizing.md) extrapolates.

## Three sizes

The registry load, [within the service limits](../docs/benchmarking.md#the-report), on virtual machines of one core and 4 GiB, at commit 4e21f80 or earlier. Each of the first two is one run of five
minutes, the second after 20 s of warming up. **Shardroot has not run at 3 billion records**: that column is scaled from the second, and its sealers from [stand-in nodes](scale.md).

| Records | 10 million | 300 million | 3 billion, scaled |
|---|--:|--:|--:|
| Machines with a node | 3 | 24 | 240 |
| Sealers | 3, on the same | 5 more machines | 5 of 4 cores and 8 GB |
| `--shards`, `--slots`, `--page-records` | 128, 1024, 128 | 819, 4096, 160 | 8192, 4096, 160 |
| Sealed writes a second | 950 | 13,100 | 130,000 |
| Proofs a second, and of a hot shard | 250 | 3,500 and 5,000 | 35,000 and 50,000 |
| Share of a machine in use | 34% | 56% | |
| A node's `--memory` | 1 GiB | 3 GiB | 3 GiB |
| A node's disk, in use | 4.1 GB | 14 GB | 14 GB |
| A node's disk reads and writes, MB/s | 12, 5 | 19, 3 | 19, 3 |
| A machine's network, each way, MB/s | 0.7 | 1.6 | 1.6 |
| A sealer's disk | | 1.7 GB | 16 GB, and 6 GB a year |
| Sorted preload | 157 s | 725 s | 725 s |

The second [misses the limits](full-size.md) at 21,000 writes a second, and for up to a minute when a shard turns hot. So 200,000 a second would need about 390 such machines.
