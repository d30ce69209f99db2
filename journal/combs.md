# Combs, and what else was tried on a write's curve work

## The problem

Moving commitments and their terms was a fifth of the release's CPU, and half of it without AVX-512. A changed slot is ten
products of its delta and a key. Counted in field multiplications, with 105-bit halves:

| Products | Each | In all |
|---|--:|--:|
| The data on two backups, and the tag and three top terms on the primary, all in long sums | 281 | 1,690 |
| The family's P, in a sum of about six | 433 | 430 |
| The slot's own U and P, each alone | 1,190 | 2,380 |

The vector multiplier does a multiplication in 2.3 ns on these machines, so the roofline is 10 us. The kernel took 20 on its
own and 28 in a node, of which its additions run at 70% of the multiplier's rate. Over half of the count is the two single
products, and of those 60% is doublings, which no batching shares.

## Combs

A comb stores a key times 1, 2^15, ... 2^90, in 448 bytes. A product then takes 15 doublings and 52 additions, about 510
multiplications. Making one costs 690, so its first use nearly repays it, and there is no rule for admission. By count a
slot falls from 4,500 to 3,100.

`go test -run xxx -bench Primary ./internal/crypto/commitment`, in us for a slot, one run each on a busy machine:

| | With IFMA, before | After | Without, before | After |
|---|--:|--:|--:|--:|
| 14 slots a batch | 24.0 | 21.9 | 100 | 58 |
| 100 | 16.7 | 14.9 | 62 | 43 |
| 500 of 4,096 | 21.3 | 16.6 | 72 | 63 |

Then two whole clusters ran at once on the same five cores, with and without combs, under the registry load. These are us of
the nodes' CPU for a sealed write.

| | Without combs | With |
|---|--:|--:|
| No AVX-512, side by side | 284 | **261** |
| No AVX-512, three runs in turns | 279, 279, 280 | **270, 248, 209** |
| IFMA, three pairs | **147, 154, 263** | 152, 159, 269 |

**With IFMA combs lose 2 to 3%**, though the benchmark shows a gain. Its shards share one slice of the key, so its combs stay
in the processor's cache. A node's are 21 cold cache lines for each slot, and a vector doubling costs only 13 ns. We had trusted
the count of multiplications, which prices a doubling above an addition; in lanes it is the cheaper. So combs are used only
where there are no lanes.

## Keeping long sums in the cache

Horner's rule wants eight sums for its lanes, and eight sums of 90 terms had 3 MB of points. Now each few sums are added down
first, and only what is left waits. Alternating in one process, 32 sums of 90 terms took 1.32 us a term against 1.41, and in
two runs beside heavy neighbours 1.4 to 1.6 against 2.2 to 2.5. Sums of other lengths gained nothing, and single products lost
up to 7%. Smaller batches, or fewer additions to an inversion, were no better.

Without lanes, buckets beat the table from about 75 terms, not 135: 4.3 against 5.0 us a term at 120.

## Counted, and not built

| Idea | Why not |
|---|---|
| Lower terms beside the seal, not before it | The data is the sum of the lower U's, so it would need a product of its own. The terms are needed when the notice comes, only 0.1 s later, and the third replica's work already fills that time |
| Lower terms after the notice, made by the first reader | Every shard is read within 0.1 s of a notice, so the epoch's work would run at the readers' priority, at once |
| Digits of width three in long sums | 38 additions for 45, but three times the steps of Horner's rule: 1% of a write with IFMA, and 2.5% without |
| A slot's eight keys in the eight lanes, kept in the multiplier's form | No transposes, but the keys sum over different groups of slots, so lanes would idle, or each slot would need 4.5 KB of combs |
| Multiplying by the square root of -3 in place of doubling | 290 multiplier instructions for each bit, against 285 |
| The third replica checks all its shards with one long sum | 0.8 us a write, and a fault would no longer name its shard |

**The budget of 24 us is missed.** With IFMA this work costs about what it did. Without, it fell by a quarter: 22.9 s against
30.5 in the profiles of two runs in turn.

[write-cost.md](write-cost.md) has the later work, with two more tries of combs in lanes. [rakes.md](rakes.md) has the larger tables that followed.

## Combs in stripes

Combs are now used with lanes too. A comb has six teeth of 18 bits, in 384 bytes, and each tooth becomes a stripe of nine digits in base 4. That needs a table
of three points, where the earlier tries built the eleven of base 8. By count a single product falls from 187,000 instructions to 111,000. Sums of up to three terms use them.

| Change | Before | After |
|---|--:|--:|
| A single product, ns: the least, median and most of 32 runs in turns | 2,612, 3,092, 5,809 | 1,872, 2,272, 3,464 |
| The primary in `BenchmarkEpoch/plain`, as a multiple of the backups' time in the same run | 4.6, 5.0, 4.7 | 4.3, 4.4, 4.3 |
| Three steps of a reduction by the inverse of 2^52, and constants as memory operands: that product again | 1,872, 2,272, 3,464 | 1,730, 2,108, 3,182 |
| Without IFMA, Horner's rule in affine form, 16 runs | 10,198, 12,981, 16,219 | 9,305, 12,821, 15,462 |
| Stripes up to 1,024 terms: a term in three columns of 900, 6 runs | 1,459, 2,248, 2,824 | 955, 1,088, 1,663 |

**So combs take a tenth off the primary's work, where we had counted on a fifth.** The last change showed nothing in `BenchmarkEpoch/dense`, which has four
columns. Slicing a comb made Go read it to check for nil, which was a cache miss ahead of the prefetch, and 2% of a profile.

| Tried or counted | Why not |
|---|---|
| Twice as many rows to an inversion | About 3% in a benchmark, for twice the scratch memory |
| One table for three terms in base 2 | A tenth fewer instructions, which rounding sums up to 24 terms takes back |
| Horner's rule in affine form, in lanes | Two inversions for each position need more rows under way than the cache holds |
| Stored tables in place of teeth | A further seventh, for three times the memory |
| Combs for the long sums, in buckets | A quarter off, for 384 bytes a key on every replica |

[curve-costs.md](curve-costs.md#scarce-memory-goes-to-pages) says why dense nodes with lanes no longer keep combs.
