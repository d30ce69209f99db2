# The six-core peak against b9282241, a second time

This follows [the first comparison](against-b9282241.md), and sums up [the tails](tails.md), [later batches](late-batches.md), [rakes](rakes.md) and [less garbage](garbage-and-copies.md).

| Target | Wanted | Got |
|---|--:|--:|
| The highest rate within the limits | 2x | 2.05, **1.71 and 1.20x; 1.7x by the medians** |
| Cores in use at that rate | 85% | **69, 78 and 72%** |
| Writes for each CPU-second, at 42,500 a second | 1.5x | **1.46, 1.45 and 1.39x** |

`SERVER_CORES=10-15 LOAD_CORES=16-23 scripts/peak.sh six-core` ran b9282241 and 667e2865 in turns, for 24 s at each rate, both with the new load generator. No answer was wrong.
The simulation and fault tests kept most other cores busy. The release began at 33,333 offered, and the new build at 40,000, so at each rate the release had about a tenth more records.
All runs passed those first rates, which the table leaves out. A share over 100% includes the time after the run.

| Build | Offered | Sealed/s | Cores busy, % | For each CPU-second | Acknowledgement p99, ms | Read p99, ms | Limits broken |
|---|--:|--:|--:|--:|--:|--:|---|
| Release 1 | 48,000 | 42,531 | 72 | 9,779 | 2,448 | 7 |  |
| Release 1 | 57,599 | 50,844 | 86 | 9,880 | 2,573 | 887 | reads, old_reads |
| Release 1 | 69,119 | 50,480 | 110 | 7,810 | never | never | reads, old_reads, ranges, acks, refused |
| New 1 | 48,000 | 42,532 | 50 | 14,243 | 2,399 | 7 |  |
| New 1 | 57,600 | 50,869 | 55 | 15,458 | 2,423 | 7 |  |
| New 1 | 69,120 | 60,816 | 55 | 18,320 | 2,448 | 7 |  |
| New 1 | 82,944 | 72,734 | 69 | 17,670 | 2,598 | 8 |  |
| New 1 | 99,533 | 87,042 | 69 | 21,127 | 2,547 | 7 |  |
| New 1 | 119,439 | 104,040 | 83 | 20,802 | 3,433 | 11 | acks |
| New 1 | 143,327 | 84,115 | 105 | 13,667 | never | never | reads, old_reads, ranges, acks, refused |
| Release 2 | 48,000 | 42,498 | 63 | 11,184 | 2,448 | 7 |  |
| Release 2 | 57,599 | 50,835 | 77 | 11,048 | 2,472 | 125 | reads |
| Release 2 | 69,119 | 53,154 | 104 | 8,675 | never | never | reads, old_reads, ranges, acks, refused |
| New 2 | 48,000 | 42,528 | 44 | 16,253 | 2,399 | 6 |  |
| New 2 | 57,600 | 50,888 | 55 | 15,321 | 2,423 | 7 |  |
| New 2 | 69,120 | 60,817 | 61 | 16,511 | 2,497 | 8 |  |
| New 2 | 82,944 | 72,759 | 78 | 15,621 | 2,704 | 10 |  |
| New 2 | 99,533 | 87,050 | 89 | 16,233 | 3,608 | 16 | acks |
| New 2 | 119,439 | 98,004 | 100 | 16,300 | never | 19 | acks, refused |
| Release 3 | 48,000 | 42,516 | 63 | 11,166 | 2,423 | 8 |  |
| Release 3 | 57,599 | 50,859 | 76 | 11,163 | 2,497 | 12 |  |
| Release 3 | 69,119 | 58,708 | 110 | 9,175 | 5,426 | never | reads, old_reads, ranges, refused, acks |
| Release 3 | 82,943 | 72,708 | 98 | 12,413 | 4,148 | never | reads, old_reads, ranges, refused, acks |
| New 3 | 48,000 | 42,542 | 46 | 15,546 | 2,399 | 6 |  |
| New 3 | 57,600 | 50,849 | 61 | 13,873 | 2,423 | 8 |  |
| New 3 | 69,120 | 60,791 | 72 | 13,996 | 2,870 | 11 |  |
| New 3 | 82,944 | 72,705 | 93 | 13,062 | 4,026 | 17 | acks |
| New 3 | 99,533 | 80,046 | 98 | 13,663 | never | 18 | acks, refused |

Acknowledgements now break first, at 83 to 93% of the cores, and reads no longer do. We had guessed that folds ended the reads' limit. The causes were a lock and [splits that came together](splits.md).
The three peaks of the new build follow what a write cost in each run, which varied by half. We take that to be the machine, but did not show it.
