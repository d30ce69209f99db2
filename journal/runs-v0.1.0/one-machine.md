# Performance on one machine

[benchmarking.md](../../docs/benchmarking.md) defines the loads and the service limits. Figures from many machines are in
[many-machines.md](many-machines.md), and etcd and other commitments in [rivals.md](rivals.md).

The machine is a virtual one with 32 AMD EPYC cores (family 26, with AVX-512 IFMA) and 125 GiB, which also ran the load
generator. It shares its host, and the same run can take twice the CPU time at another hour. *Without AVX-512* means
`GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off`. Figures are from a release build of commit `8627fbd`. Fsync and TLS were on,
no answer was wrong, and latencies are p99.

## Targets

| What | Must reach | Aim | Measured | Verdict |
|---|--:|--:|--:|---|
| Sealed writes for each server CPU-second | 5,000 | 12,000 | 4,695 to 9,254; median 6,939 | Met within the service limits in five runs of seven; aim missed |
| The same without AVX-512 | 5,000 | 12,000 | 2,285 | **Missed** |
| Hot shard on 6 cores: read p99 at 50,000 proofs a second, ms | 10 | | 2.2 | Met; **missed** at times on a busy host |
| The same with 20,000 writes a second | 10 | | 2.7 | Met; **missed** on a busy host, and while the shard splits |
| Check a record / an absence, ms | 1 | 0.5 | 0.49 / 0.48 | Met |
| Check a range of 100, ms | 3 | 1.5 | 0.65 | Met |
| Mean proof bytes, record / absence ([method](rivals.md#targets)) | 512 / 700 | 416 / 512 | 411 / 472 | Met |
| Check a record in a browser, warm / first at 4x, ms ([method](#in-a-browser)) | 15 / 600 | 5 / 150 | 10 / 301 | Met; aims missed |
| Browser client, gzipped KB | 300 | 60 | 217 | Met; aim missed |
| CPU for each write at ten times the records | 1.5x | 1.1x | 0.84x | Met, at 512 shards |
| Node memory | Its budget | 16 bytes a record | 94% at most | Met, but **missed** by 5% by a node with [far too little](faults.md#faults-under-a-real-load), amid faults; aim missed, at over 600 bytes |
| A node with 3 million records serves after a restart / a wipe, s | 15 / 120 | 3 / 20 | 3.7 / 6.6 | Met; aim missed for the restart |

The aim of 500,000 proofs a second on 24 cores was not tried. The targets for 128 cores, 1,000 machines and failover are in
[many-machines.md](many-machines.md) and [faults.md](faults.md#failover-times).

## The registry load

```sh
NODES=6 SLOTS=512 RECORDS=20000000 BENCH_FLAGS=--batched \
    RATES=100000 DURATION=2m DEV_FLAGS="--memory 10GiB --cores 5" scripts/measure.sh /tmp/full registry
```

8,192 shards on **6 nodes** and 5 sealers, with 20 million records preloaded; the median shard used 220 slots.
Each run lasted 2 minutes, on a new cluster with a new seed. Waiting reads shared HTTP requests unless the row says otherwise, and 1% of the
proofs were verified. These are all the runs of this commit. Bold figures miss a target or a service limit.

| Offered | Sealed/s | For each CPU-second | Ack, s | Read, ms | Older epoch, ms | Range, ms | Longest root gap, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 100,000 | 88,781 | 9,254 | 2.76 | 4.8 | 5.1 | 7.3 | 2.11 |
| 100,000 | 88,781 | 9,202 | 2.76 | 5.0 | 5.2 | 7.6 | 2.11 |
| 100,000 | 88,781 | 8,713 | 2.76 | 4.9 | 5.3 | 7.5 | 2.09 |
| 100,000 | 88,774 | 6,939 | 2.79 | 6.9 | 6.9 | 9.9 | 2.13 |
| 100,000 | 88,789 | 6,640 | 2.79 | 7.7 | 7.7 | 10.9 | 2.11 |
| 100,000, on a busy host | 88,785 | 5,518 | **3.30** | 15.0 | 13.2 | 18.3 | 2.50 |
| 100,000, on a busy host | 88,796 | **4,695** | 2.84 | 20.6 | | | |
| 100,000, a request for each read | 88,804 | 5,942 | 2.81 | 8.5 | 9.3 | 12.5 | 2.22 |
| 50,000, without AVX-512 | 44,891 | **2,285** | 2.79 | 13.2 | 12.4 | 24.2 | 2.24 |
| 100,000, without AVX-512 | 71,477 | **2,664** | **18% refused** | **63.5** | 28.1 | 42.7 | 2.40 |

No other row had a refusal. The largest node peaked at 7,805 to 9,008 MiB of 10,240.

Every shard and node has a fixed cost in each epoch, so a lower rate or more nodes give less for each CPU-second. These
runs of 20 s followed one another on one preload.

| Offered | Sealed/s | For each CPU-second | Ack, s | Read, ms |
|--:|--:|--:|--:|--:|
| 20,000 | 18,221 | 3,641 | 2.81 | 3.0 |
| 50,000 | 44,954 | 4,647 | 2.79 | 4.9 |
| 100,000 | 88,861 | 6,467 | 2.81 | 8.7 |
| 150,000 | 132,382 | 6,342 | 2.93 | **39** |
| 200,000 | 175,295 | 6,456 | **10.3** | **145** |
| 250,000 | 211,957 | 6,932 | **3% refused** | **578** |

## Against `baseline`

`baseline` is commit `012b385`, the first whole version.

```sh
git worktree add ../baseline 012b385
BASELINE=../baseline RATES="12000 24000" DURATION=16s scripts/measure.sh /tmp/m machine compare
```

The two commits took turns, three times, while the other's cluster idled. Each had 8,192 shards on 16 nodes and 3.7 million records; the median
shard used 212 to 256 slots. Reads were not batched. The rates are low so that `baseline` can keep the limits, and fixed costs weigh much.
Both sealed 10,900 and 21,500 a second, refused nothing, acknowledged within 2.82 s, and kept roots under 2.3 s apart.

| Offered | Commit | For each CPU-second | Read, ms | Range, ms | Largest node, MiB |
|--:|---|--:|--:|--:|--:|
| 12,000 | `baseline` | 1,318, 1,402, 1,523 | 11, 11, 8.8 | 56, 36, 14 | |
| | `8627fbd` | 2,135, 2,713, 2,706 | 6.5, 3.4, 3.1 | 25, 12, 10 | |
| 24,000 | `baseline` | 1,794, 2,097, 2,477 | **43**, 17, 16 | 54, 33, 27 | 2,912 |
| | `8627fbd` | 3,349, 3,554, 3,867 | 7.3, 6.3, 5.2 | 20, 21, 16 | 1,706 |

By the medians, that is 1.9 and 1.7 times as many writes for each CPU-second.

## The hot shard

```sh
HOT_RATES=50000 HOT_DURATION=30s taskset -c 0-11 scripts/measure.sh /tmp/m hot-shard-variants
```

Three nodes and three sealers are held to 6 cores, and the generator to 6 others. The rows ran in turn for 30 s each,
on one shard that could not split. The first includes the backups' first openings, and the last two grow the shard.
Each served 50,000 proofs a second and refused nothing. The last column is from two more such runs.

| Reads | Writes offered/s | Read, ms | Ack, s | Servers' cores used | Read on a busy host, ms |
|---|--:|--:|--:|--:|--:|
| Even | 1,000 | 2.2 | 2.70 | 1.6 | **11.6**, **10.4** |
| Zipf | 1,000 | 2.2 | 2.70 | 1.8 | 8.5, 9.8 |
| Even, batched | 1,000 | 2.0 | 2.70 | 1.3 | 3.6, 4.9 |
| Even | 20,000 | 2.7 | 2.65 | 2.2 | **12.9**, **15.2** |
| Zipf | 20,000 | 3.2 | 2.65 | 2.5 | **18.7**, **36.7** |

With splits and mirrors allowed, as they are by default (five nodes, 40 s, other work on other cores), reads took 4.4 and **12.8 ms** in
two runs at 1,000 writes, and **20 ms** at 20,000. The first 10 s of each were the slowest.

## More records, larger ones, and no AVX-512

```sh
SMALL_RATE=8000 taskset -c 4-12 scripts/measure.sh /tmp/m ordinary tenfold long-keys large-values
GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off SMALL_RATE=8000 taskset -c 4-12 scripts/measure.sh /tmp/n ordinary
```

The registry load at 8,000 writes a second, unbatched, on 512 shards, 4 nodes of 2,048 MiB and 3 sealers. Each row is one run
of 20 s beside other work on other cores, and held the service limits. Pages grow with the records. Memory is the peak resident size, preload included.

| Load | Records | Median slots | Sealed for each CPU-second | CPU for each write | Read, ms | Largest node, MiB |
|---|--:|--:|--:|--:|--:|--:|
| Ordinary | 400,000 | 238 | 4,460 | 1x | 4.7 | 663 |
| Ten times the records | 4,000,000 | 213 | 5,289 | 0.84x | 3.7 | 1,676 |
| Keys of 500 bytes | 400,000 | 223 | 4,250 | 1.05x | 6.4 | 1,389 |
| Values of 4 KB | 400,000 | 231 | 2,591 | 1.72x | 12.8 | 1,683 |
| Ordinary, without AVX-512 | 400,000 | 261 | 2,584 | 1.73x | 7.4 | 653 |

## A 30-minute run

```sh
CGO_ENABLED=0 taskset -c 5-7 scripts/measure.sh /tmp/m soak
```

The registry load at 8,000 writes a second with batched reads, on 1,024 shards, 4 nodes of 3,840 MiB and 3 sealers. They and
the load generator shared three cores. It started with 2.5 million records, and 70% of the writes were inserts. Latencies are
p99 in ms; sizes are the largest node's.

| Minute | Sealed/s | Ack | Read | Older epoch | Range | Refused | Memory, MiB | Compaction debt, MiB | Disk, MiB | Nodes' cores |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 7176 | 2786 | 19.8 | 21.3 | 31 | 0 | 1897 | 806 | 806 | 1.3 |
| 4 | 7283 | 2786 | 15.3 | 16.7 | 23.5 | 0 | 2183 | 940 | 1035 | 1.2 |
| 6 | 7280 | 2786 | 16.7 | 18.5 | 21.3 | 0 | 2461 | 839 | 1264 | 1.3 |
| 8 | 7276 | 2758 | 14.7 | 16.7 | 21.7 | 0 | 2722 | 875 | 1492 | 1.2 |
| 10 | 7283 | 2786 | 16.3 | 17.3 | 22.3 | 0 | 2889 | 836 | 1721 | 1.3 |
| 12 | 7279 | 2814 | 23 | 25.9 | 30.4 | 0 | 3149 | 833 | 1953 | 1.5 |
| 14 | 7281 | 2870 | **31** | 32.6 | 36.7 | 0 | 3335 | 902 | 2163 | 1.7 |
| 16 | 7280 | 2899 | **28.4** | 30.7 | 35 | 0 | 3452 | 914 | 2866 | 1.8 |
| 18 | 7280 | 2814 | 20.6 | 22.3 | 25.4 | 0 | 3431 | 1020 | 2529 | 1.6 |
| 20 | 7280 | 2842 | **25.4** | 25.9 | 31.7 | 0 | 3453 | 922 | 3871 | 1.8 |
| 22 | 7278 | 2957 | **41.4** | 42.2 | 49 | 0 | 3499 | 943 | 2755 | 2.0 |
| 24 | 7279 | 2870 | **29.8** | 32 | 42.2 | 0 | 3523 | 1048 | 2939 | 1.9 |
| 26 | 7282 | 2870 | **32** | 33.3 | 39 | 0 | 3541 | 1135 | 3974 | 1.9 |
| 28 | 7281 | 2842 | **26.7** | 28.1 | 30.1 | 0 | 3451 | 1096 | 4161 | 1.8 |
| 30 | 7283 | 2842 | **27.5** | 30.4 | 31 | 0 | 3479 | 1005 | 3277 | 1.9 |
| All | 7280 | 2842 | **25.9** | 27.5 | 32.9 | 0 | | | | |

No answer was wrong, and the servers sealed 4,192 writes for each CPU-second. Another run, beside other work, was much the same: 4,267, and 25.4 ms.

- **Latency** is level for acknowledgements. For reads it rises as the nodes reach their memory and use more of the three cores, and **misses the 25 ms**.
- **Memory** grows with the records for 16 minutes, and is then level. Its peak was 3,584 MiB, 93% of the budget.
- **Compaction debt**, which is what was flushed and not yet compacted, stays between 800 and 1,150 MiB.
- **Disk** use reaches about 1.5 times the store's size while compactions run, and 1.7 in the other run.

## Starting, recovering and bulk commands

```sh
NODES=6 SLOTS=512 RECORDS=20000000 BENCH_FLAGS=--batched \
    RESTART_RATE=20000 DEV_FLAGS="--memory 10GiB --cores 2" taskset -c 4-15 scripts/measure.sh /tmp/full restart bulk init
```

This follows [the registry run](#the-registry-load), which leaves 8,192 shards of 512 slots with about 28 million records.
Servers and client then share 12 cores.

| What | Seconds |
|---|--:|
| `init` for 16 machines, opening key included | 23 |
| A new `dev` cluster is ready, opening key included, on 32 cores | 28 to 33; 77 to 83 without AVX-512 |
| Preloading 20 million records, on 32 cores | 78 to 82; 128 to 134 without AVX-512 |
| All processes are stopped, and ready again | 29 and 25 |
| `audit --full` | 22 |
| `range` of everything | 31 |
| `import` of 1 million records | 8.3 |
| In `tenfold` above, a killed node with 3 million records passes `/readyz`, without load | 3.7 |
| The same with its data deleted | 6.6 |

Opening terms are kept only in memory, so a cluster that has just restarted is slow at first. Given 20,000 writes a second
as soon as it was ready, it refused nothing, but for the first 10 s acknowledgements took **6.2 s** and reads **355 ms**.
In the next 10 s they took 2.8 s and 10 ms.

## Checking proofs

`go test ./verify -run xxx -bench Check -cpu 1 -count 3`, at the full-scale shape, in ms.

| Check | With IFMA | Without AVX-512 |
|---|--:|--:|
| Record | 0.48 to 0.50 | 0.62 to 0.64 |
| Absence | 0.46 to 0.48 | 0.69 to 0.78 |
| Each of 64 records in a batch | 0.03 | 0.09 |
| Range of 100 | 0.61 to 0.75 | 0.89 to 1.24 |

## In a browser

`npm run bench`, on the full-scale vectors (8,192 shards of 4,096 slots, no empty sibling), in headless Chromium 156
on an idle 32-core AMD EPYC virtual machine (family 25, without AVX-512 IFMA). A first check is timed in a new browser,
and includes fetching the library over loopback and loading the registry key.

| Check | Median ms | Least | Most | Must reach | Aim |
|---|--:|--:|--:|--:|--:|
| Record, warm | 10.0 | 9.6 | 28.9 | 15 | 5, missed |
| Absence, warm | 9.9 | 9.7 | 11.6 | | |
| Range of 100, warm | 14.3 | 13.7 | 19.3 | | |
| Signed root, warm | 1.6 | 1.3 | 6.9 | | |
| First record | 87 | 79 | 104 | | |
| First record, CPU slowed 4x | 301 | 294 | 340 | 600 | 150, missed |

The library is 222 KB gzipped, within the limit of 300 KB and above the aim of 60 KB; 182 KB of it is mcl-wasm. Only
Chromium and Node.js are tested, and no real phone.
