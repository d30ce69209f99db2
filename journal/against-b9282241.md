# The speed work as a whole, against b9282241

Each change has its own figure in [tails](tails.md), [term checks](term-checks.md), [aids](aids.md), [resident heads](resident-heads.md), [spills](spills.md), [intake](intake.md) and
[gathered reads](gathered-reads.md). This page has their sum. Both builds had the new load generator, and so the new client. No answer was wrong.

| Target | Wanted | Got |
|---|--:|--:|
| Plain: the highest rate within the limits | 2x | **1.0, 1.4 and 1.4x; 1.2x by the medians** |
| Cores in use at that rate | 85% | **60, 78 and 56%** |
| Plain: writes for each CPU-second, at 35,500 a second | 1.5x | **1.26, 1.39 and 1.46x** |
| Dense: writes for each CPU-second | 2x | **1.33x**, in one pair |
| Dense: KB read / written | 10 / 4.5 | 6.7 / 3.4, in that pair |
| Crowd / small nodes / without AVX-512, at light loads | 1.3x | **1.07 / 0.99 / 1.09x** |
| A hot shard at 100,000 proofs, without AVX-512 | 50 / 10 ms | **1% refused at first / 109 to 162 ms** |

## Plain

`SERVER_CORES=8-13 LOAD_CORES=14-21 scripts/peak.sh six-core` ran b9282241 and 998a5133 in turns, for 24 s at each rate. Fault tests ran on four other cores throughout, and the dense runs below
shared the disk with the first pair. The release also passed two lower rates. A share over 100% includes the time after the run.

| Build | Offered | Sealed/s | Cores busy, % | For each CPU-second | Acknowledgement p99, ms | Read p99, ms | Limits broken |
|---|--:|--:|--:|--:|--:|--:|---|
| Release 1 | 33,333 | 29,716 | 69 | 7,158 | 2,472 | 9 |  |
| Release 1 | 40,000 | 35,552 | 75 | 7,866 | 2,497 | 17 |  |
| Release 1 | 48,000 | 42,533 | 86 | 8,220 | 2,677 | 757 | reads, old_reads |
| Release 1 | 57,600 | 50,783 | 87 | 9,728 | 2,624 | 160 | reads |
| New 1 | 33,333 | 29,720 | 39 | 12,647 | 2,423 | 6 |  |
| New 1 | 40,000 | 35,555 | 60 | 9,941 | 2,448 | 16 |  |
| New 1 | 48,000 | 42,560 | 74 | 9,611 | 2,731 | 42 | reads |
| New 1 | 57,599 | 50,849 | 82 | 10,287 | 2,786 | 28 | reads |
| Release 2 | 33,333 | 29,704 | 68 | 7,241 | 2,448 | 8 |  |
| Release 2 | 40,000 | 35,535 | 76 | 7,742 | 2,522 | 14 |  |
| Release 2 | 48,000 | 42,543 | 86 | 8,275 | 2,598 | 50 | reads |
| Release 2 | 57,600 | 47,276 | 110 | 7,385 | never | never | reads, old_reads, ranges, acks, refused |
| New 2 | 33,333 | 29,707 | 45 | 10,993 | 2,448 | 9 |  |
| New 2 | 40,000 | 35,540 | 55 | 10,755 | 2,448 | 9 |  |
| New 2 | 48,000 | 42,518 | 71 | 10,026 | 2,677 | 62 | reads |
| New 2 | 57,599 | 50,856 | 78 | 10,906 | 2,870 | 23 |  |
| New 2 | 69,119 | 50,036 | 105 | 8,099 | never | 1,612 | acks, refused, reads, old_reads |
| New 2 | 82,943 | 57,051 | 100 | 9,474 | never | 49 | acks, refused, reads |
| Release 3 | 33,333 | 29,730 | 60 | 8,326 | 2,423 | 6 |  |
| Release 3 | 40,000 | 35,543 | 76 | 7,834 | 2,472 | 127 | reads |
| Release 3 | 48,000 | 42,517 | 90 | 7,865 | 3,139 | 212 | reads, acks |
| New 3 | 33,333 | 29,717 | 47 | 10,481 | 2,472 | 8 |  |
| New 3 | 40,000 | 35,553 | 52 | 11,465 | 2,423 | 13 |  |
| New 3 | 48,000 | 42,520 | 56 | 12,544 | 2,423 | 10 |  |
| New 3 | 57,599 | 50,846 | 75 | 11,276 | 2,731 | 31 | reads |
| New 3 | 69,119 | 57,962 | 104 | 9,480 | never | 110 | acks, refused, reads |

The second run of the new build missed at 48,000 and passed at 57,600, and we count the higher. Counting only unbroken passes gives 1.0, 1.0 and 1.4x.

Reads still break first, and the cores run out near 58,000 sealed writes a second. So twice the release needs both a cheaper write and a shorter tail.
In each run, reads first missed in a round with disk reads, which begin with the first folds. The first such round of each run was no busier than 76%, and three of those six missed. We have not tested whether folds are the cause.

## Dense

`RECORDS=8784000 RATES=12000 DURATION=60s scripts/bench.sh dense` has 24 full shards on three nodes and six cores. One pair ran, beside the plain runs.

| Build | For each CPU-second | Bytes read / written | Acknowledgement p99, ms | Read p99, ms |
|---|--:|--:|--:|--:|
| b9282241 | 3,565 | 32,758 / 6,141 | 2,399 | 11 |
| 998a5133 | 4,729 | 6,710 / 3,358 | 2,376 | 17 |

## The other shapes

These ran on other machines. Times are in ms, and "inf" means that over 1% were refused or timed out.

### First comparison: b62b3e9c, on a machine without AVX-512 IFMA

With `M="NODES=3 SHARDS=128 PAGE_RECORDS=48 RECORDS=1000000"`, the first line ran beside the other two.

    env $M DURATION=30s SERVER_CORES=0-9 LOAD_CORES=10-21 timeout 95 scripts/bench.sh crowd   # 1,000 publishers, 20,000 a second
    DURATION=16s SERVER_CORES=22-27 LOAD_CORES=28-31 timeout 50 scripts/bench.sh small   # 12 nodes, 384,000 records, 1,680 a second
    env $M DURATION=16s RATES=10000 SERVER_CORES=22-27 LOAD_CORES=28-31 GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off timeout 52 scripts/bench.sh plain

| Crowd | Sealed/s | For each CPU-s | Ack p99 | Read / old / range p99 | Root gap | Refused | vCPU wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Release 1 | 4,825 | 1,595 | inf | inf | 5,214 | 185,766 | 274 |
| New 1 | 17,737 | 3,036 | 2,598 | 99 / 117 / 124 | 2,026 | 0 | 42 |
| Release 2 | 11,024 | 1,009 | inf | inf | 2,151 | 251,135 | 21 |
| New 2 | 17,755 | 3,224 | 2,547 | 84 / 96 / 95 | 2,026 | 0 | 14 |
| Release 3 | 10,752 | 1,030 | inf | inf | 2,172 | 260,313 | 19 |
| New 3 | 17,735 | 3,135 | 2,957 | 91 / 115 / 118 | 2,026 | 0 | 20 |

The release did not carry this rate, so these give no ratio of costs. New, 55 to 58% busy, missed the read limit in each run. No answer was wrong.

| Small | For each CPU-s | Ack p99 | Read / old / range p99 |
|---|--:|--:|--:|
| Release 2 | 3,000 | 2,376 | 6.0 / 5.7 / 7.6 |
| Release 3 | 2,955 | 2,376 | 6.0 / 4.9 / 5.6 |
| New 3 | 2,793 | 2,376 | 7.0 / 6.7 / 6.7 |

The other three small runs and all six plain runs hit their time limits, which were too tight, and gave no figure.

### Second comparison: d789fe00, on a machine with neither AVX-512 IFMA nor BW

So every figure is without the vector kernels. The first two lines ran beside the last two. Each run waited 0.2 to 0.6 s for its host's CPUs. No answer was wrong.

    export DURATION=12s
    NODES=3 SHARDS=64 PAGE_RECORDS=48 RECORDS=500000 RATES=8000 SERVER_CORES=0-9 LOAD_CORES=10-19 scripts/bench.sh crowd
    DURATION=10s scripts/hot-shard.sh PROGRAM 100000   # servers on 0-5, load on 6-19, 10,000 writes a second
    SERVER_CORES=20-27 LOAD_CORES=28-31 scripts/bench.sh small   # 12 nodes, 384,000 records, 1,680 a second
    GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off NODES=3 SHARDS=32 PAGE_RECORDS=48 RECORDS=250000 RATES=8000 SERVER_CORES=20-25 LOAD_CORES=26-31 scripts/bench.sh plain

| Three runs each | Sealed for each CPU-s | Ack p99 | Read p99 | Old read p99 | Range p99 |
|---|---|---|---|---|---|
| Crowd at 8,000, release | 2,261; 2,567; 2,417 | 2,423; 2,399; 2,423 | 69; 57; 59 | 62; 60; 66 | 73; 35; 57 |
| New, 1.07x | 2,694; 2,591; 2,490 | 2,423; 2,448; 2,423 | 89; 91; 63 | 88; 107; 66 | 68; 101; 56 |
| Small, release | 2,790; 3,156; 3,048 | 2,376; 2,352; 2,352 | 5.8; 5.8; 6.2 | 6.3; 6.0; 6.7 | 5.5; 6.3; 7.0 |
| New, 0.99x | 3,336; 3,024; 2,844 | 2,352; 2,376; 2,352 | 6.1; 6.4; 6.2 | 6.2; 5.5; 5.7 | 6.5; 7.0; 5.7 |
| Plain, release | 6,624; 6,476; 6,944 | 2,329; 2,329; 2,329 | 4.3; 4.3; 4.3 | 4.0; 4.3; 4.5 | 5.0; 6.0; 6.9 |
| New, 1.09x | 7,195; 7,330; 6,741 | 2,329; 2,306; 2,329 | 4.4; 4.6; 4.7 | 4.6; 4.4; 5.2 | 8.0; 7.2; 5.3 |

The ratios are of medians, and the ranges overlap in all three shapes. Nothing was refused. The loads were light: the cores were 27 to 32%, 6 to 7% and 16 to 18% busy.

| Hot shard, 100,000 a second | p50 | First 2 s p99 | Worst 2 s p99 afterwards | Refused of 1,000,000 reads | Ack p99 | Server CPU-s |
|---|--:|--:|--:|--:|--:|--:|
| Release 1 | 1.2 | inf | 179 | 19,135 | 2,814 | 47 |
| New 1 | 1.9 | inf | 162 | 10,970 | 2,472 | 39 |
| Release 2 | 1.2 | inf | inf | 25,752 | 2,814 | 48 |
| New 2 | 1.8 | inf | 115 | 11,036 | 2,497 | 37 |
| Release 3 | 1.1 | inf | 25 | 23,389 | 2,842 | 37 |
| New 3 | 2.0 | inf | 109 | 9,093 | 2,522 | 40 |

No write was refused.

### Third comparison: d789fe00, reads and a backfill

`scripts/read-cost.sh` had profiles of 5 s, and a higher rate for each shard than its default. The backfill offered 200,000 writes a second, which is under twice what it got.
Its cores read 105 to 128% busy, so both sides' rates are probably too high.

| Three runs each | Release | New |
|---|---|---|
| A batched read, us (target 35) | 66.5; 61.5; 65 | **57; 65; 56.5** |
| A read alone, us (target 70) | 144; 153.5; 135.5 | **109.5; 100.5; 93** |
| A light publisher's acknowledgement p99 | 4,403 each | **3,047**; 2,758; 2,842 |
| Its read p99 | 27; 11; 26 | 15; 10; 13 |
| The backfill's sealed writes a second | 107,577; 117,866; 136,922 | 112,419; 126,925; 121,845 |
