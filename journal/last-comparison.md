# The six-core peak against b9282241, on a machine of its own

This follows [the second comparison](second-comparison.md), which shared its machine with other tests.

| Target | Wanted | Pair 1 | Pair 2 | Pair 3 | Verdict |
|---|--:|--:|--:|---|---|
| The highest rate within the limits | 2x | 1.71x (50,858 to 29,725) | 1.71x (50,848 to 29,705) | no peak | **Missed** |
| Cores in use at that rate | 85% | 86% | 85% | no peak | **Not shown**: the figure reads high |
| Writes for each CPU-second, at each build's peak | 1.5x | 1.73x | 1.79x | no peak | Met in two pairs |
| The same, at a rate that both sustain | 1.5x | | | | **Not measured** |

## Method

`DURATION=20s SERVER_CORES=0-5 LOAD_CORES=8-23 scripts/peak.sh six-core` ran b9282241 and f68a0087 in turns, three times each, both with the new load generator. No answer was wrong, and no run was repeated or left out.
The machine was a virtual one with 32 cores of an AMD EPYC **without AVX-512 IFMA**, and ran nothing else. Its rates cannot be set beside those of the second comparison.

To save time, the release began at `FROM=27778` and the new build at `FROM=48000`. Records pile up from one rate to the next, so the new build had fewer than the release at 48,000, and more at its own peak than the release had at its.
The busy share includes the work done after the load's end, which is why it can pass 100%.

## Every run

| Build | Offered | Sealed/s | Cores busy, % | For each CPU-second | Acknowledgement p99, ms | Read p99, ms | Refused | Limits broken |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Release 1 | 27,778 | 24,850 | 85 | 4,899 | 2,731 | 12 | 0 |  |
| Release 1 | 33,334 | 29,725 | 87 | 5,726 | 2,598 | 7 | 0 |  |
| Release 1 | 40,000 | 35,568 | 100 | 5,941 | 3,047 | 9 | 0 | acks |
| Release 1 | 48,000 | 36,045 | 110 | 5,607 | never | 30 | 127,016 | acks, refused, reads |
| New 1 | 48,000 | 42,559 | 75 | 9,470 | 2,758 | 9 | 0 |  |
| New 1 | 57,600 | 50,858 | 86 | 9,885 | 2,758 | 11 | 0 |  |
| New 1 | 69,120 | 60,878 | 102 | 9,931 | 3,792 | 152 | 0 | reads, acks |
| New 1 | 82,944 | 55,454 | 112 | 8,474 | never | 21 | 365,379 | acks, refused |
| Release 2 | 27,778 | 24,863 | 83 | 4,977 | 2,650 | 9 | 0 |  |
| Release 2 | 33,334 | 29,705 | 89 | 5,574 | 2,624 | 8 | 0 |  |
| Release 2 | 40,000 | 35,589 | 101 | 5,875 | 3,332 | 21 | 0 | acks |
| Release 2 | 48,000 | 38,340 | 110 | 5,907 | never | 14 | 85,615 | acks, refused |
| New 2 | 48,000 | 42,503 | 74 | 9,512 | 2,758 | 9 | 0 |  |
| New 2 | 57,600 | 50,848 | 85 | 9,972 | 2,758 | 11 | 0 |  |
| New 2 | 69,120 | 58,476 | 109 | 8,985 | never | 16 | 50,202 | acks, refused |
| New 2 | 82,944 | 48,089 | 110 | 7,562 | never | 24 | 532,220 | acks, refused |
| Release 3 | 27,778 | 24,843 | 98 | 4,241 | 4,316 | 21 | 0 | acks |
| Release 3 | 33,334 | 29,719 | 98 | 5,043 | 3,016 | 11 | 0 | acks |
| New 3 | 48,000 | 42,196 | 106 | 6,623 | 5,162 | 31 | 8,014 | refused, acks, reads |
| New 3 | 57,600 | 46,767 | 106 | 7,373 | never | 21 | 96,070 | acks, refused |

![Acknowledgement and read p99 against writes offered, in all six runs](../docs/latency.svg)

Points at the top of the left chart are off its scale.

## What it shows

**In the third pair, neither build kept the limits at any rate that it tried.** We had guessed that the first rates were safe, and that a machine of its own would be steady. At the same rates as in the first two pairs, the release sealed 10 to 15% less for each CPU-second, and the new build 25 to 30% less. Both slowed, so we suspect other work on the host, but did not show it. The new build lost more, so that pair's ratio may have been under 1.71.

The rates are a fifth apart, so 1.71x means three steps, and the true ratio in the first two pairs lies between 1.44 and 2.07. The top of that range is unlikely: at its next step the release missed the 3 s limit by only 47 and 332 ms, while the new build missed it by 792 ms once and refused writes the other time.

Overloaded runs, which cannot have used more than all six cores, read up to 112% busy. If the peaks are overstated in the same proportion, their 85 and 86% are about 77%.

The only rate that both builds ran was 48,000, which overloaded the release. There the new build sealed 1.69 and 1.61 times as much for each CPU-second. Comparing the peaks favours the new build, because a write costs less at a higher rate. For a rate that both sustain, the second comparison found 1.39 to 1.46x, with an earlier build on another machine.

## Dense nodes

`RECORDS=8784000 RATES=12000 DURATION=45s scripts/bench.sh dense` ran b9282241 and f68a0087 in turns, with 24 full shards on three nodes and five server cores with AVX-512 IFMA. Fault tests kept most other cores busy.
Every run sealed 10,950 writes a second, kept every limit, and had no wrong answer.

| | b9282241 | f68a0087 | Target |
|---|--:|--:|---|
| Writes for each CPU-second | 4,006, 5,674, 4,287 | 7,996, 8,310, 8,225 | 2.00, **1.46 and 1.92x**, where 2x is wanted |
| KB read for a write | 33.5, 32.7, 33.1 | 3.7, 4.1, 3.7 | 10, met |
| KB written | 6.3, 6.0, 6.1 | 3.2, 3.2, 3.2 | 4.5, met |

[The other rows](last-timings.md) of the benchmark, [the crowd, small nodes and backfill](peak.md), [reads](hot-start.md), [processors without AVX-512](curve-costs.md) and [many machines](full-size.md#the-third-run) have entries of their own.
