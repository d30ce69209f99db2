# Performance on many machines

The machines were virtual, on shared AMD EPYC hosts (family 26, with AVX-512 IFMA), with 4 GiB a core. Their
network ran through tunnels that used their own cores, with round trips of 1 to 2 ms. Their speeds differ by up
to a factor of two, from one machine to another and from one day to the next. Each row is one run of the release build, of commit
`8627fbd` unless another is named. A range of latencies is from the fastest load machine to the slowest.
[benchmarking.md](../../docs/benchmarking.md) defines the loads and the service limits.

## The registry load on 128 cores

16 machines of 8 cores ran one node each, and five of them a sealer too. Eight more machines sent the load.

```sh
shardroot init --dir reg --shards 8192 --slots 512 --page-records 84 HOST...
shardroot serve FOLDER --memory 20GiB --cores 8
shardroot bench --seed 13 --records 100000000 --part I/8 --duration 0
shardroot bench --seed 13 --records 100000000 --part I/8 --round N --rate RATE --duration D --batched --start-at T
```

The preload of 100 million records took 71 s, and left the median shard with 209 slots in use. The short runs
followed the long one, on about 200 million records in 400 slots. Reads were batched unless the row says otherwise, 1% of the
proofs were verified, and no answer was wrong.

| Offered | For | Sealed a second | For each CPU-second | Ack p99, s | Read p99, ms | Reads over 25 ms | Refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| 230,000 | 20 s | 208,000 | 5,800 | 2.76 | 7 to 9 | 0.34% | 0 |
| 460,000 | **5 min** | **410,000** | 8,300 | 2.79 | 10 to 11 | 0.17% | 0.002% |
| 460,000, a request for each read | 20 s | 411,000 | 8,100 | 2.81 | 17 to 33 | 0.88% | 0 |
| 600,000 | 20 s | 534,000 | 7,700 | 2.96 | 21 to 24 | 0.88% | 0 |
| 750,000 | 20 s | 656,000 | 7,900 | **12 or more** | 31 to 44 | **1.6%** | **1.0%** |
| 787,500, from seven load machines | 20 s | 693,000 | 7,600 | **5 to 12** | 36 to 109 | **2.9%** | **0.24%** |
| 460,000, on slower machines | 5 min | 401,000 | 5,300 | **Over 3** | | **2.6%** | **2.2%** |

![Acknowledgement and read p99 against sealed writes a second](latency.svg)

**400,000 sealed writes a second held within the service limits in one run of two.** In that one, older epochs and ranges had a p99 of
at most 15 ms, the longest root gap was 2.2 s, and the slowest write took 13 s. The other had the same build and settings on machines that
needed 113 s for the preload, and 7.5% of its writes took over 3 s. The aim of 1,500,000 is missed.

Acknowledgements and the reads' tail break together, when the CPU gives out: nodes refuse the writes that they cannot compute in
time, and the client's retries lengthen the acknowledgements. From 750,000 on the disks, with 24 GB for each node, were also nearly full.

### A machine dies

At 375,000 sealed writes a second, which is 70% of the most within the limits, a machine was cut off and lost power. Nothing was refused.

| The machine had | Longest root gap, s | Slowest write, from sending to its acknowledgement, s |
|---|--:|--:|
| A node | 2.2 (limit 3, aim 2.2) | 5.3 (limit 6 to be writable again; the aim of 3 is missed) |
| A node and the leading sealer | 2.7 (limit 6, aim 3) | **6.8** |

The first node held 22 million records, and was ready 61 s after it started again, without load. In another such run, on about 230 million
records, the disks filled, and 2.7% of the writes failed: see [the room that a node needs](../../docs/sizing.md#disk).

## A hot shard on 6 cores

Three machines ran a node and a sealer each, held to 2 cores by `taskset`. The tunnels could use two more. The four runs followed
one another on one shard, which the last two grew.

```sh
shardroot init --dir reg --shards 1 --max-shards 1 --slots 4096 HOST HOST HOST
shardroot bench --load hot-shard --seed 4 --part I/8 --round N --rate 50000 --write-rate W --duration 30s --start-at T
```

| Writes a second | Proofs a second | Read p99, ms | Cores used |
|--:|--:|--:|--:|
| 1,000 | 50,000 | 8.9 to **10.5** | 2.7 |
| 1,000 | 50,000 | 6.8 to 9.6 | 2.6 |
| 20,000 | 50,000 | **20 to 21** | 3.6 |
| 20,000 | 50,000 | **36 to 38** | 3.8 |

Nothing was refused or wrong. With 20,000 writes a second **the p99 of 10 ms is missed** here, though it holds
[on one machine](one-machine.md#the-hot-shard). Mirrors on one-core machines are in [scaling.md](scaling.md#mirrors-1).

## 1,000 machines

Each of 1,000 machines ran three nodes. 945 had one core, five with 4 or 8 cores also ran a sealer, and 50 with 3 cores also
sent the load. This is one run, of commit `9338a32`.

```sh
shardroot init --dir reg --machines FILE --shards 8192 --max-shards 8192 --slots 512 --page-records 84
shardroot serve FOLDER --memory 900MiB --cores 1    # with a sealer: --memory 3GiB and all cores
shardroot bench --seed 61 --records 100000000 --part I/40 --own-range --duration 0 --preload-rate 2000000
shardroot bench --seed 61 --records 100000000 --part I/40 --own-range --round 1 --rate 226000 --duration 290s --start-at T
shardroot bench --load hot-shard --seed 62 --records 40000 --part I/10 --rate 50000 --duration D
```

`init` took 47 s. All machines then started at once, and 30 s later every replica was in service. The preload took 55 s, and left
the median shard with 209 slots in use. Each read was one HTTP request, 1% of the proofs were verified, and no answer was wrong.

The run differs from the loads' definitions in four ways. Each load machine kept to its own fortieth of the keys. Shards could not
split. The hot shard had 512 slots, and grew from 40,000 records. And the table covers three minutes, not five: from the 10th
second, when the hot shard had been read for 25 s and had its mirrors, until shortly before [the faults](#faults-under-load).

| | Registry load | Hot shard | Limit |
|---|--:|--:|--:|
| Sealed writes a second | 206,900 | 944 | |
| Proofs a second | 56,500 | 50,000 | |
| Refused | 0 | 0 | 0.1% |
| Longest root gap, s | 2.38 | 2.24 | 3 |
| Acknowledgements over 3 s | 0.13% | **7.5%** | 1% |
| Reads over 25 ms | **3.4%** | 0.56% | 1% |
| Read p50 and p99 of a middling load machine's middling 5 s, ms | 3.5, **41** | 3.2, 15 | 25 |
| The same p99 for older epochs and for ranges, ms | 43, 45 | | 100 |

**The rates hold, but the service limits are missed**, by the registry load's reads and by the hot shard's own writes. The aim of
1,000,000 writes a second was not tried.

- The share of late reads depended on the load machine: 0.4 to 6.2%, and 26% on one that also recorded a history. A load machine
  gets the answers to two seconds of writes at each seal, and its reads wait behind them. On 82 machines under the same load for
  each, clients that only read saw 0.01 to 0.04% late while those that wrote saw 0.1 to 0.5%. No such client ran on the 1,000.
- The hot shard's primary had one core for 400 write requests a second and all the mirrors' batches. From the power loss on it
  sealed only about 180 writes a second, refused the rest, and had not recovered when the run ended; its reads went on. Clients now
  send an overloaded node fewer, larger requests. That has been [tried on 71 machines](scaling.md#mirrors-1), not on 1,000.

## Cluster size

| Machines with nodes | Nodes | Shards | Records | Sealed a second | For each CPU-second | Ack p99, s | Read p99, ms | Root's age on arrival, s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 of 8 cores | 3 | 1,536 | About 20 million | 75,000 | 7,000 | 2.79 | **31** | 0.09 |
| 16 of 8 cores | 16 | 8,192 | 100 million | 410,000 | 8,300 | 2.79 | 10 to 11 | 0.12 |
| 23 of 1 core | 69 | 184 | 1.7 million | 4,800 | 1,200 | 2.24 | 13 | 0.06 |
| 82, most of 1 core | 246 | 672 | 8.2 million | 16,800 | 1,470 | 2.40 | 15 to 25 | 0.05 |
| 1,000, most of 1 core | 3,000 | 8,192 | 100 million | 206,900 | 1,230 | 2.65 | **41** | 0.13 |

These are the rates offered, not peaks, and the rows are of different commits. The last three have about the same shards and load
for each machine. The last includes the hot shard's CPU time and that of the faults, and its latencies are medians as above. A root's age
is the median, by two machines' clocks, and covers the seal, its signatures, the notice to a node and the reply to a client.

## Faults under load

`shardroot record` ran on two to four machines beside `bench`, and `shardroot check` judged the histories.

| Cluster and load | Faults | Checked | Violations |
|---|---|---|--:|
| 11 machines of 4 cores, 64 shards that split to 219 and moved 162 times, one of them with up to 8 mirrors; 3,500 writes a second for 580 s | Power losses: the leading sealer's machine, one node, all five sealers' machines, and three times all 11, after which roots were 7 to 14 s apart. Partitions, one of them one-way. Paused machines, slow disks and a lossy network. A sealer and two nodes were wiped. Otherwise no root gap exceeded 2.5 s. | 89,596 sealed writes, 385,684 proofs, 296 roots, 267 audits, and every shard recomputed | 0 |
| The 1,000 machines above, under both loads; commit `9338a32` | 50 machines lost power at once, and returned after 60 s. Meanwhile 100 others were cut off for about 25 s. Then the leading sealer lost power. No root gap exceeded 2.7 s. Over those 90 s, 202,000 writes a second were sealed; 2.2% failed, mostly for lack of a quorum, as did 0.1% of the reads. | 23,691 sealed writes, 102,555 proofs, 190 roots, 28 audits | 0 |
| 15 machines in three sites, 2,048 shards; 150,000 writes a second for 90 s; commit `a33f2cb` | Every machine delayed what it sent by 40 ms, so round trips took 80 ms, even inside a site. One site, with two sealers, was cut off for 25 s. | 38,222 sealed writes, 170,097 proofs, 71 roots, 18 audits | 0 |

In the last run `bench` had nothing refused. On the one load machine examined, acknowledgement p99 was 2.9 s, and up to 5.9 s in the
20 s around the loss of the site. The slowest write took 8.0 s, and the longest root gap was 3.5 s.
