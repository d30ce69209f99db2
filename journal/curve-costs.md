# What was left in the curve, and what its memory is worth

This follows [rakes.md](rakes.md). "Zen 5" is a shared machine with IFMA, whose speed varied twofold. "Zen 3" is a quiet one without AVX-512.

## The problem

These are us for a sealed write over three replicas, from one `perf` profile each of 6aca0959 on Zen 5. Each floor is a count of field
multiplications times their best price, which is 1.8 ns in lanes and 10.8 ns with MULX. In these runs the kernels themselves took about twice their best time.

| Part | Plain | Its floor | Without AVX-512 | Its floor | Dense | Small nodes |
|---|--:|--:|--:|--:|--:|--:|
| The primary's sums | 11.6 | 1.9 | 35.8 | 11.2 | 15.9 | 14.0 |
| The backups' sums | 2.8 | 0.4 | 7.6 | 2.4 | 3.4 | 3.3 |
| Making rakes | 2.6 | 0.3 | 3.9 | 1.7 | 0 | 2.6 |
| Openings, and leaves for old epochs | 6.4 | 1.1 | 13.2 | 6.4 | 11.5 | 16.0 |
| Checks | 1.2 | | 1.2 | | 1.3 | 4.3 |
| Signatures | 2.4 | | 2.8 | | 3.8 | 3.5 |
| All of the nodes' work | 102 | | 137 | | 163 | 238 |

Counters in a plain cluster gave 0.8 changed slots for a write, and 262 additions for a slot. Only 8% of the lanes were idle.
We found no way to lower that count much. So we followed the largest gap, which was without lanes, and then asked what the tables' memory costs.

## Without lanes

| Change | Before | After |
|---|--:|--:|
| Products that share a factor share its reduction, and a table of the modulus's multiples replaces conditional moves. An addition, ns: the least, median and most of 30 runs in turns | 87, 101, 131 | 78, 98, 122 |
| The same, and one reduction for a sum of two products: a row of an opening, us | 13.4, 16.0, 20.0 | 11.9, 14.2, 18.5 |
| Lists are paired once for all columns, and no point is copied. A single product, us, with both programs on one core | 8.3, 7.6, 6.3 | 7.3, 6.6, 5.5 |
| The same: a term of a long sum | 3.3, 3.3, 3.4 | 3.1, 3.0, 3.2 |

**A wrong guess.** We first shared three of a reduction's four steps, and had counted 16% off an addition. Such products are up to five times the modulus, and bringing them down again took
most of that back: a cluster's profile showed no gain in those kernels. They now share two steps, and a square takes ten products of words. We have no valid timing of that change alone.

All of these together, in turns on Zen 3:

| | 6aca0959 | 06364103 |
|---|--:|--:|
| An addition, ns | 127, 128, 128 | 116, 111, 121 |
| A row of an opening, us | 19.1, 20.2, 19.3 | 17.0, 16.9, 17.4 |
| `BenchmarkEpoch/plain`, us a write | 50.5, 49.9, 55.4 | **41.3, 42.3, 42.5** |
| `BenchmarkEpoch/dense` | 72.3, 75.2, 76.1 | 64.3, 64.8, 72.1 |
| 32 plain shards at 8,000 writes a second, for each CPU-second: the first 20 s | 8,411, 6,638, 6,264 | 8,748, 7,929, 7,478 |
| The next 20 s | 8,849, 6,463, 6,989 | **8,143**, 7,271, 9,294 |

## With lanes

The shared factor takes 80 of an addition's 583 multiplier instructions away. A shard whose rakes are complete no longer copies its keys, and one whose rakes are growing makes no combs.
The shortest sums get their rakes first, and an opening has its terms fetched ahead. We did not time these apart, and **together they gain little**.

| Zen 5, side by side | Before | After |
|---|--:|--:|
| `BenchmarkEpoch/plain`, us a write | 12.6, 11.7, 11.5 | 12.8, 11.1, 11.4 |
| `BenchmarkEpoch/dense` | 15.5, 18.7, 12.3 | 15.5, 18.8, 13.0 |
| `BenchmarkEpoch/full` | 36.5, 28.4, 31.8 | 35.9, 27.4, 30.9 |
| The primary's sums, and the openings, in one pair of plain clusters | 10.4, 5.2 | 9.5, 5.0 |

## Scarce memory goes to pages

We had judged combs and replaced terms only by the curve work that they save. A dense node has no memory to spare, so theirs comes out of its pages, where
a MB was worth about 0.13 us of a write. Combs took 38 MB there, and replaced terms would have filled the rest of 119. With lanes, combs saved 1.4 and 2.7 us in two runs of
`BenchmarkEpoch/dense`, and 0.8 and 2.0 in `BenchmarkEpoch/full`.

So a node with lanes and too little memory for rakes now keeps no combs. It keeps replaced terms only for a hot shard, or while an epoch changes at most one slot in 32, as at full size.
Without lanes a product costs ten times as much, and both stay. That is by count; we did not run a dense cluster without lanes.

| One run each, on a disk | Before | After |
|---|--:|--:|
| 6 shards in 300 MiB at 6,000 writes a second: KB read for a write | 5.4 | 4.0 |
| The servers' us for a write | 174 | 162 |
| Of those, the primary's sums and leaves for old epochs | 15.2 and 0.7 | **17.8 and 4.2** |
| 24 shards in 792 MiB at 12,000, with a change to the store too: KB read | 6.4 | 3.1 |
| Its us for a write | 150 | 130 |

These runs lacked the exception for quiet shards, which their loads would not have met. An overloaded pair in 170 MiB read 15 KB for a write either way, and took 269 us before and 278 after.

## Against b9282241

These are the servers' us for a write on Zen 5, and include all other work on the program up to 0cd0c073, or for small nodes 48f4b07e.

| | b9282241 | Now | Ratio |
|---|--:|--:|--:|
| Plain with AVX-512 off, 32 shards at 5,000 a second, side by side | 153, 199, 246 | 107, 134, 167 | 1.43, 1.49, 1.47 |
| Six small nodes, in turns | 310, 216, 290 | 191, 183, 236 | 1.62, **1.18, 1.23** |

The target for both is 1.3. **Small nodes missed it twice.** All cryptography is a fifth of their work, and system calls and wake-ups are the largest part.

## What failed

| Tried | Result |
|---|---|
| Fetching rakes during the whole of a round, and not only as they are gathered (`research/fetcher`) | 2 to 3% slower in a benchmark, and no better in a cluster. We had taken the gathering to be waiting for memory |
| One chain of carries in place of ADCX and ADOX, or the modulus behind a register | 10.8 to 10.9 ns for a product, all four ways |
| Not clearing the flags between rows | 2 to 4% slower, since each row then waits for the last |
| Without lanes, 400 additions to an inversion; or plans three times as large | 1 to 3% slower; within 3% either way |

| Counted, and not built | Why not |
|---|---|
| The lower P's once an epoch, since no attestation needs them | 8% of the additions at two batches an epoch. But they would lie between the cut and its acknowledgements, which already end the peak |
| Rakes that are born with the weights' common factor | A third off an opening's chain, which dearer rakes and a product for each batch take back. Dense nodes would lose |
| Chains of additions with a shared z | A tenth off an opening without lanes, for a second planner |
| A second multiple of each tooth | 40 additions for 45 in a single product, for twice the memory |
| Opening the digits in another order, which the equation allows | No fewer additions, and other proofs |
| A table for each publisher's key | About 0.3 us a write |

## Even radices

An opening's weights are L/d, where L is the least common multiple of all distances below the largest radix. A top radix of 32 thus made every reader's chain longer, though only the sealers use it.
A new registry's top radices are now as even as can be. These are the mean steps of a row's chain, with an addition counted as 14 field multiplications and a doubling as 7.

| Top radices | A reader's row of 16: additions, doublings | Multiplications | A sealer's last level |
|---|---|--:|--:|
| 32,24,16, or 32,24 for 512 shards | 35.4, 56.5 | 891 | 891 at the full size |
| 28,28,16, or **28,28** | 34.1, 46.9 | 806 | 806 |
| **24,23,23** | 30.9, 42.8 | 732 | 1,019 |
| None over 16, with one more level and 32 more bytes in a proof | 27.0, 28.6 | 578 | 578 |

At the full size readers have fifteen times the sealers' rows. `BenchmarkSealer` opened all shards in 49 and 45 ms before, and in 45 and 52 after. The readers' gain was within the noise of `BenchmarkOpen`, whose time is mostly in making leaves.
