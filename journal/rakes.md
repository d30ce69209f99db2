# Rakes: memory for additions, and what else the curve gave

## The problem

All curve work cost about 21 us of a sealed write, and we wanted under 10. One profile of three nodes, with 64 shards and 100 writes a second for each, had
13.0 us in the primary's sums, 3.5 in the backups', 8.8 in openings and 1.0 in checks, of 110 in all. A changed slot took about 390 additions over three replicas.
Their kernels already ran near the multiplier's rate, so the count had to fall.

"Zen 5" below is a shared machine with IFMA, whose speed varied twofold within minutes. "Zen 3" is a quiet one without AVX-512.

## Rakes and the sorter

A **rake** is a key times 2^i for every position of a digit. With rakes all digits of a sum go into one set of lists, one list for each orbit, and
nothing is doubled. Each list's total joins two earlier lists, until one is left. These are additions for a term, by count.

| Sum | Before | Fine rake: base 8, 2,304 bytes | Coarse: base 32, 1,408 bytes |
|---|--:|--:|--:|
| A slot's own U or P | 57, and 16 doublings | **44** | 53 |
| A family's P, of nine terms | 49, and 12 doublings | **36** | 36 to 45 |
| The data, the tag or a top P, of 130 | 45 | 35 | **22** |

So a slot falls to about 235. Earlier notes had put this at a quarter off the long sums, and the first build was no better: finding and rotating points, and sorting digits,
took more time than adding. These made it pay, though additions are still under half of the time:

- Everything is planned before a point is touched. Lists are sorted by length, so eight fill a row, and columns with the same scalars share the plan.
- Shifted by two bits and one, the library's words are a point of an isomorphic curve in the kernel's form. So there is no conversion.
- The digits come from a vector kernel. That and a cheaper split took their share from about 20% to 8%.
- A row that meets equal or opposite points has only those lanes redone.

In a running cluster on Zen 5, each call drew a variant at random, and was timed by its thread's CPU clock. These are us for a changed slot, from one run.

| Digits in a plan / rows to an inversion | A backup | The primary |
|---|--:|--:|
| No rakes, but the same sorter | 3.03 | 20.5 |
| 40,000 / 256 | 1.99 | 13.3 |
| 16,000 / 256 | 1.91 | 14.0 |
| 40,000 / 128 | 1.78 | 13.6 |
| **16,000 / 128** | 1.81 | 13.1 |
| 8,000 / 64 | 1.76 | 13.8 |

### What rakes cost

They take 14 KB for a slot over three replicas, and making one takes about 4 us in a node, or by count 19 on Zen 3. A busy batch makes one for each slot that it changes,
so **a shard gains little or loses for its first 15 epochs or so under load**. While pages split, new slots take back 1.2 to 2.7 us a write with IFMA, and 5.6 without.

**Two wrong guesses.** We had counted only the arithmetic. But the collector let the heap grow by as much again as the rakes took, and fresh pages of all kinds were 6 of 154 us in one
profile. Rakes now earn no room for garbage; we did not time that apart. We also first charged them to the terms' part of the budget. In a run on 128 cores, only a tenth of the sums' time then
went through rakes. They now take what the process measures as spare, and go before any cache shrinks. That run has not been repeated.

A node with under 2 KB of terms' budget for each slot makes none, since its pages need the memory more. **So dense and full-size nodes have no rakes.**

### Long sums without rakes

With lanes the sorter also replaced wide stripes. Four programs shared one core in slices, so these times for a term only compare within a row.

| Sums x columns x terms | Stripes | Base 8 | Base 16 | Base 32 |
|---|--:|--:|--:|--:|
| 24 x 1 x 30 | **3,947** | 4,983 | 7,108 | 11,123 |
| 12 x 1 x 50 | **4,249** | 4,297 | 5,360 | 8,720 |
| 6 x 4 x 100 | 4,339 | **3,993** | 4,189 | 5,503 |
| 2 x 3 x 350 | 4,169 | 3,594 | **3,179** | 3,520 |
| 2 x 3 x 900 | 4,646 | 4,024 | 3,475 | **3,299** |

We took the second row for a tie, and gave the sorter every sum from 32 terms on. With two programs to a core that made `BenchmarkEpoch/full` dearer: 64.8, 66.5 and 63.1 against 65.6, 60.8 and 57.8.
Sums of up to 80 terms now keep to stripes if they fill seven lanes, which gives 57.5, 58.8 and 66.4 against 59.6, 61.5 and 67.7.
`BenchmarkEpoch/dense` gave 37.2, 37.4 and 38.0 against 41.5, 42.8 and 43.5, before that change.

## Inversion

The sorter has many short rounds, and each waits for an inversion. Euclid's algorithm with Lehmer's steps takes about 150 hardware divisions and few branches. It took 0.96, 1.07 and 1.07 us, where
division steps took 1.84, 1.55 and 1.70. The eight lanes are now folded into one by the vector kernel. Intel processors before Ice Lake divide slowly, and probably lose; none was at hand.

## Openings

A lone opening has two or four rows. It now repeats them in the idle lanes, and each part of the lanes takes another product of the same formula.

| Rows | Instructions of a doubling | Of an addition | us, one run |
|---|--:|--:|--:|
| Up to eight, and all before | 1,151 | 1,722 | 16.0 to 17.7 |
| Up to four | 715 | 1,250 | 10.9 |
| Two | 488 | 849 | 8.4 |

In the three runs in turns, four rows went from 20.9, 19.5 and 18.9 us to 12.7, 17.7 and 18.7, and two took 10.1, 12.3 and 13.1. The shares that idle lanes made ahead are gone.
About half of an opening in a node is not arithmetic but cache misses, and leaves made for old epochs or on backups. That did not change.

## A crowd's signatures

A backup verified 64 signatures at a time, however many had come. It now takes up to 4,096, by Pippenger's method with a window in each lane. A batch that fails is tried in parts of 64, so a
forger costs one more cheap pass. These are us for a signature in `BenchmarkCheck`, each with another key.

| | 64 at once | 1,024 |
|---|--:|--:|
| With IFMA | 10.0, 9.9, 7.8 | 5.8, 4.7, 4.4 |
| Without | 24.3, 22.0, 20.9 | 16.0, 16.4, 15.4 |

## All of it together

"Without" is the same commit with these changes reverted. `BenchmarkEpoch` is in us for a write, with its rakes already made. Clusters are in sealed writes for each CPU-second. They had three nodes, 32 shards and 250,000 records.

| | Without | With |
|---|--:|--:|
| `BenchmarkEpoch/plain`, Zen 5 | 12.7, 13.9, 17.8 | 9.1, 12.8, 13.8 |
| The same, Zen 3 | 62.8, 64.9, 65.3 | 50.1, 49.9, 49.2 |
| `BenchmarkEpoch/dense`, Zen 3 | 78.9, 75.0, 75.1 | 76.3, 73.5, 77.1 |
| Plain side by side, Zen 5: four rounds of 30 s at 4,000 a second | 12,180, 10,382, 10,645, 9,901 | 12,599, 11,376, 11,358, 10,669 |
| The same without AVX-512 | 6,556, 6,965, 6,983, 6,135 | 7,129, 7,884, 7,707, 6,393 |
| With IFMA and 420 MiB a node: three rounds | 8,038, 7,681, 8,212 | 8,530, 8,191, 8,779 |
| Plain in turns, Zen 3: seconds 22 to 44 at 5,000, when rakes are probably still being made | 6,367, 6,623, 6,784 | 6,411, 6,892, 6,922 |
| Crowd in turns, Zen 3, at 8,000 | 3,242, 3,377, 3,418 | 3,491, 3,760, 3,831 |

With 420 MiB the nodes' peak was 366 MiB, against 333. Three overloaded pairs of dense clusters on Zen 5 showed no gain: the primary's sums took 19.7, 18.0 and 20.6 us, and then 16.5, 18.3 and 21.3.
Three overloaded plain pairs had 17.6, 18.2 and 18.9, and then 12.5, 16.0 and 18.0.

**The goal of 10 us is missed.** The best profile of a plain cluster, at 170 writes a second for each shard, had 14.2 us of 70: 7.3 on the primary, 1.8 on the backups, 4.7 in openings and 0.4 in checks.
With the machine at half that speed it had 30 of 154.

## What failed

**AVX2.** We had twice dismissed it by count. A product of 52-bit limbs is exact in two fused multiply-adds, so we had the generator lower every formula to those, and expected twice the speed of MULX on Zen 3.
With 16 registers a product takes 430 instructions for four lanes. `research/avx2` has the code.

| Eight affine additions, ns | MULX | AVX2 |
|---|--:|--:|
| Zen 5 | 608 | 645 |
| Zen 3 | 948 | 810 |
| Zen 3 in a slow run, probably beside a busy sibling thread | 1,311 | 1,648 |

| Also tried | Result |
|---|---|
| The sorter for long sums without lanes or rakes | 10 to 20% slower below 300 terms, and equal above. Orbits stay there |
| Lists for each bit and then Horner's rule, for fewer rounds | Three additions for each orbit of base 32, where joining takes two |
| Writing each digit of base 32 as two of a few helpers, so that one rake serves all sums | The best sets that a search found leave 53 additions for a single product |
| A search for a shorter chain for the weights' common factor | 35 additions for 37, in 75 lines |

| Counted, and not built | Why not |
|---|---|
| No curve work for an epoch's early batches | A fifth to a third of the sums at the peak. But a main batch that misses the seal would then take a whole epoch's writes with it |
| Only the lower terms left for the main batch | About 1 us, since the data then needs a sum of its own |
| Reducing a factor once for the two products that share it | 4% of an addition's instructions |
| Rakes that also hold the rotated x | 3% of the time, for half as much memory again |
| Adding three points at once, along a parabola | 13 multiplications, where two additions take 12 |
| Other combs for dense nodes | All come to about 110,000 instructions for eight single products, as today's do |
