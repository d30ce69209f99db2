# Timings of f68a0087, and of its new features

The manual's figures for proofs, readers, archives and failover were of older commits, and nobody had timed the new features through every interface.
These runs used three or four cores of a virtual AMD EPYC machine with AVX-512 IFMA, whose other cores were busy. Servers and load shared those cores, and the runs are short.
A simulation at idle priority also ran beside the transactions of 16 s, the stopped node and `BenchmarkFullShard`.
Data was in memory (tmpfs) unless a section says that it was on the disk. `bench` found no wrong answer in any run. Bold figures miss a limit or a target.

## New features

The program, of a commit shortly before f68a0087, and the Python and TypeScript packages were outside the checkout. Three nodes, a sealer and an archive shared three cores, with a window of 20 epochs.
The records had Pareto-distributed values of 40 bytes to 18 KB, under prefixes that all began in one shard. Each figure is one run, by scripts that we did not keep.
A cell has the small input and then the large one. A write includes its wait for a seal, which comes every 2 s. Go and TypeScript ran at the same time.

| | Command line | Go | TypeScript | Python | HTTP, unchecked |
|---|---|---|---|---|---|
| A transaction of 3 keys; 128; 128 with 2 MB, s | 3.6; 2.0; 4.0 | 0.8; 2.0; 2.0 | 1.0; 2.0; 2.0 | | Not run |
| History of 1 version; about 100 of 4 KB, ms | 15; 17 | 2; 3.5 | 72; 80 | | 19 for the latter |
| `--as-of` on those keys, ms | 15; 17 | 0.8; 1 | 25; 10 | | |
| An absent key from the archive, ms | 33, by time | 11, by time | 187 | 6 | 11 |
| A range of 30; 170,000 from the archive, s | 0.03; 0.47 | 0.004; 1.1 | 0.02; 5.2 | 0.01; 1.6 | 0.02 for one segment |
| The same from the nodes, s | 0.02; 0.29 | | | 0.003; 1.1 | |
| Starting a watch of those, and saving it, s | 0.03; 0.83, with `--initial` | 0.001; 0.23 | 0.02; 3.4 | | |
| Resuming it for one epoch, s | 0.02; 0.18 | | | | |
| The same for 100 idle epochs, most of them archived, s | 0.26; 0.76 | | | | |
| Deleting 30 records; many, s | 1.3; 4.0 for 170,000 | 2.0; 1.9 for 60,000 | 2.0; 6.0 for 60,000 | | |
| 20,000 keys against one root, s | 0.39, or 0.47 archived | | | 0.72 | |

Python took 1.0 ms for a lone `get`. It calls the C library, which we did not time alone. `keep-history` took 11.6 s, and `watch --check-history` 0.5 s for 5,000 keys and 100 epochs.
An export of 31 MB took 0.21 s, or 0.46 s from the archive. Three minutes after 177,000 records were deleted, four shards had been absorbed, and their numbers were spare when we next looked, six minutes later.

**The worst gap is a bulk load under a kept prefix.** `import` wrote 170,000 plain records in 2.3 s. With history, 5,000 took 13.9 s and 30,000 took 65 s, with none refused, and deleting those took 24 s.
That is the stated limit of 1,024 such writes for a shard in an epoch. The keys were nearly in order, so splits probably could not spread them. We did not fix it: the limit is a rule of the protocol (T2),
and a change would have had no fault tests behind it.

## Against the baseline, 012b385

`scripts/measure.sh FOLDER compare` with `NODES=3 SHARDS=128 SLOTS=512 RECORDS=400000 RATES=4000 DURATION=15s` and 2 GiB a node, on four cores and the disk. Both sealed about 3,635 writes a second, and refused nothing.

| In turns | 012b385 | f68a0087 | Times |
|---|---|---|---|
| Sealed for each CPU-second | 3,438, 3,251, 2,975 | 7,921, 7,458, 7,343 | 2.30, 2.29, 2.47 |
| Acknowledgement p99, s | 2.57, 2.60, 2.60 | 2.33, 2.33, 2.35 | |
| Read p99, ms | 24, **27**, **39** | 2.8, 3.5, 4.0 | |
| A node's peak memory, MiB | 1,420 | 798 | |

At so low a rate, fixed costs weigh more than at the peak.

## Against etcd 3.7.4

The terms were [the earlier ones](against-v0.1.0.md#etcd-on-equal-terms), but with a million records and 8,000 writes a second for 15 s, or 16 s for us, on four cores and the same disk.
We had three nodes, three sealers, 128 shards and batched reads. No run was long enough for either to expire history.

| Writes for each server CPU-second, in turns | etcd | Shardroot | Times |
|---|---|---|---|
| With reads | 5,259, 5,710, 5,016 | 10,662, 12,936, 14,603 | 2.03, 2.27, 2.91 |
| Without | 8,271, 8,374, 8,107 | Not run | |

Our acknowledgements had a p99 of **3.9**, 2.4 and 2.4 s, and reads **28**, 14 and 13 ms. A compiler shared the cores in our first run, and the three sites below did from then on, for both programs.

## Transactions

`scripts/bench.sh plain --read-rate 0`, with `--load registry` and `--load transactions` in turns. Three nodes and three sealers had three cores, 64 shards and 400,000 records, and were offered 8,000 keys a second for 12 s.

| | Plain | Transactions of four keys | The same for 40 s |
|---|---|---|---|
| Keys sealed for each CPU-second | 18,435, 19,577, 18,202 | 7,145, 7,818, 6,538 | 7,701, 8,090, 8,529 |
| Keys sealed a second | 7,164, 7,164, 7,163 | 7,944, 7,998, 6,758 | 6,715, 7,014, 7,725 |
| Acknowledgement p99, s | 2.3, 2.3, 2.3 | 4.4, 3.5, **never** | **Never** |
| Refused as `overloaded` | None | **0.3%**, none, **14%** | **15%, 12%, 3%** |

So a CPU-second gives 39, 40 and 36% of plain's keys, which meets the third that was required and misses the half that was aimed at.

We had not expected refusals with the cores 29 to 37% busy, and first blamed a stall of the host. The longer runs had next to no stolen time, and refused more.
It matches [the known price](transactions.md#collapse-under-load) of computing offers only in the main round. So **the peak of transactions is about 2,400 keys a second for each core**, a third of what their CPU cost suggests.

These runs of 16 s bear that out. Telling each node that it has all three cores helped at the edge and hurt beyond it, in one run each.

| Keys offered a second | Sealed | For each CPU-second | Acknowledgement p99, s | Cores busy |
|---|---|---|---|---|
| 4,000, three runs | All | 6,842, 5,940, 5,922 | 2.87, 2.84, 2.84 | 19 to 23% |
| 16,000 | 6,759 | 6,716 | **Never** | 35% |
| 8,000 with `--cores 3` | All | 6,811 | 3.4 | 39% |
| 16,000 with `--cores 3` | 5,159 | 4,265 | **Never** | 46% |

## Proofs

`go test ./verify -bench Check -cpu 1`, three runs of 0.3 or 0.4 s, and `TestFullScaleProofSizes`. The browser's figures are the median and the worst of one run of `js/scripts/bench.js`.

| | Bytes | Check, µs | Without AVX-512 | In a browser, ms |
|---|--:|---|---|---|
| A record | 410.6 | 433, 436, 433 | 596, 589, 751 | 11.0, 30 |
| An absence | 472.0 | 426, 433, 428 | 667, 651, 604 | 10.9, 12.4 |
| A range of 100 | 726.5 | 605, 567, 679 | 925, 980, 929 | 13.8, 18.6 |

The manual had 676 bytes for the range, from `research/bakeoff`. The proof has not grown: this benchmark gives 726.5 at b9282241 too.

## Readers

`scripts/readers.sh` with three nodes on three cores, 128 shards and a million records.

- 2,000 keys took 0.12, 0.12, 0.13, 0.09 and 0.10 s in Go, and 1.27, 1.61, 1.48, 1.56 and 1.38 s in TypeScript.
- In one run of 12 s, `watch` followed 13,400 changes a second, 0.80 s behind a seal and at worst 0.88 s, for 53 µs a change. That is the same cost as at 4e21f80.
- TypeScript replayed 3,930 changes a second, at 298 µs each, in one run. The manual had 8,300, from 32 cores and epochs with four times the changes. We did not run the two in turns, so we cannot rule out that it has slowed.

## The archive

`SECONDS_EACH=12 scripts/archive-cost.sh PROGRAM plain`, on three cores. The dense shape was not run.

| For a write | |
|---|---|
| The nodes' CPU without an archive, µs | 120, 109, 113 |
| With one | 109, 129, 116 |
| The share of their profiles that answers pulls | 4.3%, 3.6%, 3.0% |
| The archive's own CPU, µs | 86, 103, 69 |

The turns differ by -9, **+18** and +3%, so only the profiles resolve the cost. One run of the archivist's `BenchmarkFullShard/dense` gave 336 bytes of disk and 144 µs for a write, with the node's part. A first proof took 26 ms, and at worst 35.

## Three sites

`research/sites/sites.py --seconds 15`, with 200 writes and 50 reads a second, and a new registry for each row. It shared its cores with the runs against etcd, and in the first row with a compiler.

| The client's site | Read p50 / p99, ms | Acknowledgement p99, s | The site cut off | Then the slowest write, s | Then read p99, ms |
|--:|---|--:|--:|--:|--:|
| 2 | 1.4 / **77** | 2.99 | 1 | **6.2** | 11 |
| 3 | 1.2 / 3.2 | **3.08** | 2 | **5.2** | 6.8 |
| 1 | 1.5 / 5.8 | 2.96 | 3 | 4.9 | 6.6 |

The target for the slowest write was 5 s. We did not note which site had the leading sealer.

## Failover

`BenchmarkFailover` with `-shards 256 -rate 8000`: six nodes and five sealers on four cores and the disk.

| Falls silent | The longest gap between roots, s | Until the probed shards had all acknowledged a new write, s |
|---|---|---|
| A node | 2.0, 2.0, 2.0 | 0.5, 1.1, 2.0 |
| A node and the leading sealer | 2.0, 2.5, 2.0 | 1.4, 2.7, 1.1 |

That benchmark does not report the slowest write. So `bench` also offered 25,000 writes a second for 16 s to five nodes and three sealers, with 64 shards and 400,000 records on the disk.
They had five cores apart from the load's, and were far below 70% of their peak. One node got SIGSTOP after 6 to 8 s.
The slowest write took 3.43, 3.11 and 2.79 s, and the p99 was 2.60, 2.38 and 2.35 s. None was refused.
