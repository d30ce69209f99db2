# The curve kernel

The lists and batches described here were later replaced: see [write-cost.md](write-cost.md).

## The problem

A write may cost 200 us of server CPU over three replicas, and we aim for 83. It needs ten products of
a scalar and a point: one on each backup and eight on the primary. The design study measured 39 us for
one in gnark-crypto, so plain library calls would spend the budget twice over. The library's
multi-scalar call does not help, because a shard dirties only a few slots in a batch.

What we do have is many small independent sums at once. `internal/crypto/curve` is built around that.

All figures below are from one core of a shared 32-vCPU AMD EPYC (Zen 5), and are the best of 10 to 25
short runs. Other work on the machine moved single runs by up to a factor of two, so compare figures
within a table, not across tables.

## Library vectors or our own assembly

Both add affine points in batches that share one inversion.

| 2,048 additions | For each |
|---|--:|
| Plain Go on the library's field | 178 ns |
| `fp.Vector` calls, 64 running products (`research/vectoradd`) | 66 ns |
| Generated assembly | 30 ns |

That run was on a crowded machine; on a quiet one the assembly took 19 ns. With 16, 32, 64 and 128
running products the rival took 63, 70, 57 and 65 ns, which is within the noise. The comparison flatters
it: it gets its points in columns and handles no special case, while the assembly gathers points by
index, applies signs and detects equal points. Each vector call takes and returns fully reduced 64-bit
words, whereas the assembly keeps 52-bit limbs through a whole formula. The study guessed three times;
we got a little over two. The larger reason for assembly is Jacobian doubling on eight points, which
dominates sums of one term and needs no big batch.

## One plan, a small kernel

The first idea was eight sums in eight lanes, each with its own Jacobian accumulator and table. We did
not build it. Counting multiplier instructions gave 990 for a Jacobian addition and 580 for an affine
one, and lanes would idle whenever sums differ in length.

Instead every method writes a sum as lists of points, one list for each power of two. One routine halves
all lists in rounds of affine additions, and Horner's rule then folds eight sums side by side. Only four
loops differ between the assembly and its plain twin, so other processors get the same algorithms.

- **Long weights, few terms.** A weight is split as a + bω (GLV) and written in base 8 over the
  Eisenstein integers. The six units are almost free, so 11 table points cover all 63 digits. That is 53
  additions a term, against 67 for two separate 5-bit windows (both by count). Page digests have 105-bit
  halves, and the digits simply end early.
- **Weights up to 64 bits.** The non-adjacent form, with no table.
- **Many terms.** Pippenger's buckets, totalled by rows and columns, because the usual running sum is
  serial and cannot share inversions. The totals become terms of the previous method.

The vector formulas do not cover equal or opposite points. They detect them, and the plain twin redoes
those pairs or sums. A sum whose Horner fold meets such a pair costs a plain fold, some tens of
microseconds, and nothing worse.

## The generator

We wrote a small compiler instead of using avo, which neither orders instructions nor spills registers.
Formulas are written as field arithmetic. The generator tracks each value's bound, so it reduces only
where it must and refuses a formula that could overflow.

| Order of instructions, ns a call | Double 8 | Add 8 | Begin 16 affine | Finish 16 affine |
|---|--:|--:|--:|--:|
| As written, looking 40 ahead | 104 | 163 | 92 | 195 |
| As written, 300 ahead | 103 | 159 | 82 | 169 |
| **Longest chain first, 40 ahead** | 81 | 146 | 88 | 146 |
| Longest chain first, 300 ahead | 86 | 158 | 102 | 157 |

Two bare multiplications of eight elements take 29 ns, for 200 multiplier instructions. At that rate a
doubling's 570 take 83 ns and an addition's 990 take 144, so those two have nothing left to gain from order.

The allocator had a bug that the first tuning hid. It freed an operand's spill slot, then spilled another
value into it before the instruction had read it. All tests passed with one setting, and most failed with
the next. Since the code has no branches, such a fault shows on almost any input; still, rerun the tests
after any change to the generator, however harmless. A test in its module checks that the committed
assembly is current.

No assembly function loops. Each runs for under 0.2 us and has a stack check, where Go can preempt. With
a 50,000-term sum running, `runtime.ReadMemStats`, which stops the world, took a median of 165-171 us;
beside an empty Go loop it took 121-165 us.

## Results

`go test -bench . -cpu 1 ./internal/crypto/curve`, with and without `-tags purego`, and `research/vectoradd`
for the library. The first three columns ran together on a crowded machine. The last is the best seen
for the assembly while the machine was quieter.

| Microseconds | Library | Plain twin | Assembly | Assembly, quieter |
|---|--:|--:|--:|--:|
| A term, in sums of 1 | 68 | 54 | 4.0 | 3.0 |
| A term, in sums of 4 | 84 | 23 | 2.3 | 1.8 |
| A term, in sums of 30 | 24 | 18 | 2.0 | 1.4 |
| A term, in one sum of 4,096 | 10 | 7.4 | 1.2 | 0.88 |
| A 128-bit term, in one sum of 10,000 | | 5.0 | 0.54 | 0.43 |
| One product alone | 68 | 47 | 40 | 30 |
| One cold opening: six sums of 15, then a common factor | | 201 | 48 | 31 |
| A hash to the curve (only the library's includes hashing) | 43 | 30 | 4.1 | 3.1 |

## Wrong guesses and misses

- We expected 0.65 us a term in long sums and got 1.4. The estimate assumed a faster clock and only
  multiplier instructions. An affine addition takes 15 ns in cache and about 24 with its share of
  inversions, list keeping and cache misses.
- A cold opening was meant to take under 25 us, and takes 31. It has too few sums to fill the lanes and
  pays for several inversions. Stopping the affine rounds at 6, 12, 24 and 48 additions for each sum gave
  34, 32, 31 and 33 us. Spreading one sum over the idle lanes is the next thing to try.
- Prefetching the next points gained 1-4% on the longer sums and lost 1-2% on the short ones. We left it out.
- Batches of 16,384 additions beat 8,192 by up to 6%. Sharing an inversion among 1,024 or 2,048
  additions made no clear difference.
- Sorting into buckets first took a quarter of a long sum's time. We suspected branches on random signs.
  Computing digits and their sizes without branches cut that share to 7%.
- Inverting the final z's in scalar code looked like 5% of a one-term sum. Moving it into the kernel made
  no difference that we could measure there, and about 4% on small sums.
- A primary multiplies eight points by one scalar, which suggests an entry point of its own. We built
  none. Three of the eight must stay apart and need their own doublings, so only the recoding can be
  shared, and a profile of `commitment.Prepare` puts that at about 6%.
- Setup multiplies each base by seven secrets and could share the doublings, for about half the
  instructions by count. It runs once, so we did not build that. Its running time depends on the
  secrets, as the library's does.

## Second pass

Figures here are medians of short runs that alternated with their rivals on the same cores. They supersede the
tables above for openings and for processors without IFMA, and batches are now of 8,192 additions.

### One chain for every opening

An opening weighs the sibling d places away by L/d. We had treated those as arbitrary short weights, different in
each sum. But after subtracting the left neighbour from the right one at each distance, every opening has the same
weights, so any eight sums can follow one addition chain in the lanes, with a single inversion at the end.

| Chain for L/1 to L/15, with the L of radix 32 | Additions | Doublings |
|---|--:|--:|
| Bos and Coster's, which subtracts the two largest weights | 72 | 31 |
| **Merge the two weights with the largest common factor for their size** | 37 | 61 |

We had expected Bos and Coster's to find the common factors by itself. It does not. The merging chain ends by
multiplying by the factor that all weights share, so the keys no longer need scaling as they are loaded.

In a row with few points, a chain often adds a point to itself. So its formulas are the complete projective ones of
Renes, Costello and Batina, which need no fallback. Their addition has six independent products, and the scheduler
started them all: 1,123 spills and reloads, and 222 ns. Ordering it in stages of two products gave 285 and 153 ns,
the multiplier's rate. The sealers' top openings use the same chain: 50 ms for 8,192 shards, from 82, measured
before the stages.

### Inversion

In a running node the library's inversion was a ninth of all curve time. Its inner loop branches on each bit.
Bernstein and Yang's division steps, in plain Go, take 2.6 us where it takes 5.0.

### Without IFMA

`-tags purego` also turns the library's assembly off, so the plain figures above overstate the cost on amd64.
`GODEBUG=cpu.avx512ifma=off` is the true case.

By count, AVX2 would take about 26 cycles a product at best, against about 45 for MULX, and would need a second
vector back end. We generate scalar assembly instead: each group formula is one function that keeps its values below
2p and never branches on them. A single product went from 75 to 41 us on a crowded machine.

A record check spent over half its time in the Miller loop. The points of G2 are fixed, so four steps' lines can be
multiplied together in advance. Dividing out the vertical lines leaves a polynomial of about 22 coefficients, whose
evaluation and one full product replace five or six sparse ones. The loop for eight pairs went from 1,131 to 724 us
with the evaluation in Go, and in another run from 1,008 to 500 us with it in assembly. Five steps were another 6 to
10% faster, but the polynomials double in length, and preparing a key already takes 14 ms where it took 3.

| Checking a record, ms | Before | After |
|---|--:|--:|
| Without IFMA | 1.10 | 0.64 |
| With it | 0.49 | 0.41 |

Both are on a processor that has IFMA. One that really lacks it had taken 1.33 ms, and was not at hand.

### What did not help

- Batches of 8,192 additions with 1,024 to an inversion are 2 to 4% faster than twice those, on a busy machine.
  Halving them again is no better.
- Prefetching the next pairs gained no more than that, and prefetching for Horner's rule gained nothing.
- With a cheaper inversion, running the affine rounds on to fewer pairs should pay. It changed a primary's time by
  under 1% in batches of a useful size.
