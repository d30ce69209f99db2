# The baseline

The tag `baseline` is commit `012b385`. Later versions are measured against it with `scripts/measure.sh`.
All runs below but the last section's are from a virtual machine with 32 AMD EPYC cores (family 25) without AVX-512 IFMA. No answer was wrong.
Latencies are p99 in ms, and every run is listed, in order.

## The registry load

8,192 shards of 256 slots, 16 nodes, 5 sealers, 3.7 million records, runs of 16 s. The median shard used 212 to 230
slots. Both clusters were up, and took turns. Nothing was refused.

| Commit | Offered | Sealed/s | For each CPU-second | Ack | Read | Older epoch | Range | Root gap |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | 2,000 | 1,870 | 248 | 2,842 | 58.7 | 44.0 | 74.5 | 2,067 |
| `baseline` | 12,000 | 10,896 | 640 | 3,047 | 133 | 125 | 243 | 2,194 |
| `8f63b85` | 2,000 | 1,874 | 412 | 2,423 | 7.6 | 7.9 | 25.9 | 2,046 |
| `8f63b85` | 12,000 | 10,895 | 867 | 2,987 | 11.6 | 14.1 | 105 | 2,151 |
| `baseline` | 2,000 | 1,872 | 246 | 2,870 | 55.3 | 41.8 | 108 | 2,067 |
| `baseline` | 12,000 | 10,915 | 579 | 3,755 | 194 | 236 | 377 | 2,472 |
| `8f63b85` | 2,000 | 1,866 | 389 | 2,448 | 7.9 | 10.3 | 39.4 | 2,046 |
| `8f63b85` | 12,000 | 10,887 | 868 | 2,957 | 10.9 | 12.2 | 76.0 | 2,194 |
| `baseline` | 2,000 | 1,871 | 256 | 2,928 | 59.8 | 56.9 | 145 | 2,108 |
| `baseline` | 12,000 | 10,892 | 565 | 3,399 | 214 | 234 | 483 | 2,172 |
| `8f63b85` | 2,000 | 1,872 | 417 | 2,448 | 8.0 | 10.4 | 33.6 | 2,046 |
| `8f63b85` | 12,000 | 10,898 | 844 | 2,928 | 10.7 | 12.2 | 102 | 2,108 |

`baseline` seals every 2 s at both rates, and acknowledges in time at 2,000 a second. It holds the limit of 25 ms for
reads at neither, and no lower rate was tried. By the medians at 12,000, the later commit seals 1.5 times as much for each
CPU-second, with an eighteenth of the read latency. Its largest node peaked at 1,075 MiB, against 2,920.

The same comparison at commit `5d1f2d1`, on a quieter host, gave 1.8 times by the medians;
[runs-v0.1.0/one-machine.md](runs-v0.1.0/one-machine.md#against-baseline) lists its runs. Rates that `baseline` can carry hide most
of the gain, because fixed costs dominate there: the same processor gave 2,219 for each CPU-second at 50,000 on 6 nodes.

## The hot shard

Three nodes and three sealers on 6 cores, 1,000 writes a second, even reads. Each turn reopened the cluster, warmed it for
2 s, and ran each rate for 6 s.

| Commit | Read at 10,000/s | Read at 25,000/s | Proofs/s of 50,000 offered |
|---|--:|--:|--:|
| `baseline` | 15.2 | 236 | 29,691 |
| `b579520` | 108 | 256 | 47,065 |
| `baseline` | 18.1 | 608 | 23,685 |
| `b579520` | 82.3 | 236 | 48,707 |
| `baseline` | 5.8 | 749 | 21,828 |
| `b579520` | 90.0 | 381 | 41,704 |

Both serve 25,000 a second without a refusal. Only one run, of `baseline` at 10,000, has a p99 under 10 ms. The later commit
serves twice as much when overloaded, but **its p99 at 10,000 a second is about six times worse**. The cause was not found.

## A wrong guess: that a reopened cluster is as good as a running one

The first comparison preloaded 4.2 million records once, and reopened the cluster for each turn to save time. `dev` was
ready in 5 to 9 s, but 6 s of warm-up at 4,000 writes a second then cost 860 to 1,200 CPU-seconds, and most were refused.
The next 20 s, at the same rate, gave this:

| Commit | Sealed/s | Ack | Refused | Server CPU-seconds |
|---|--:|--:|--:|--:|
| `baseline` | 3,671 | 11,444 | 0 | 410 |
| `b579520` | 2,429 | never | 27,822 | 863 |
| `baseline` | 3,670 | 11,790 | 83 | 428 |
| `b579520` | 2,012 | never | 37,559 | 935 |
| `baseline` | 3,680 | 11,558 | 1 | 434 |
| `b579520` | 2,260 | never | 31,929 | 871 |

These runs measured a cold start, in which the later commit is worse, though it keeps roots 2.4 s apart where `baseline`
had gaps of 9 to 15 s. Reads were refused with "too many reads are waiting for opening terms". From the code, not from a
profile: the first use of a shard loads and scales its keys and computes every slot's terms from nothing. Jobs are sized
by their writes, so one job can hold hundreds of such shards. A refused read goes on to a backup, which repeats the
work. Keeping terms on disk, or building them before a node says that it is ready, would be the things to try.

## `baseline` with AVX-512 IFMA

One run each of `scripts/measure.sh FOLDER hot_shard registry`, on 32 AMD EPYC cores (family 26) at a load average of
about 35, with the same clusters as above. No answer was wrong.

| Load | Offered | Held | For each CPU-second | Ack | Read | Root gap |
|---|--:|--:|--:|--:|--:|--:|
| Registry, 14 s | 10,000 | 9,108 sealed/s | 880 | 2,957 | 65 | 2,129 |
| Registry, 14 s | 20,000 | 17,982 sealed/s | 1,437 | 3,016 | 148 | 2,172 |
| Hot shard, 8 s | 15,000 | 15,000 proofs/s | | 2,573 | 6.4 | 2,006 |
| Hot shard, 8 s | 30,000 | 24,035 proofs/s, the rest refused | | 2,598 | never | 4,026 |

## Later comparisons

Each is three alternating runs of `scripts/measure.sh compare` at 12,000 writes a second, as sealed writes for each CPU-second.

| Cores | Older side | | Newer side | | Ratio of medians |
|---|---|---|---|---|--:|
| 32, no IFMA | `baseline` | 696, 615, 608 | `5d1f2d1` | 966, 1,117, 1,206 | 1.8 |
| 24 | `baseline` | 1,057, 1,312, 1,307 | `2c2cb62` | 2,530, 2,497, 2,398 | 1.9 |
| 14 | `baseline` | 1,279, 1,350, 1,161 | `8627fbd` | 2,015, 2,198, 2,132 | 1.7 |
| 14 | `355b710` | 2,533, 2,385, 2,339 | `8627fbd` | 2,359, 2,529, 2,528 | 1.06 |

The third row made us fear a regression. The fourth shows none in CPU: the same build does better beside a neighbour that idles more cheaply,
or the machine was quieter. Its read p99 was about 1.4 ms longer, at 11.4 to 12.8 against 10.0 to 10.6.
