# Implementing the commitment

The scheme came from the design study, and docs/commitment.md states it. This entry is about turning it into
code that runs on every write. With plain library calls a write cost 280 us on each replica (from the design
study), and the whole budget for three replicas is 200. [opening-terms.md](opening-terms.md) covers the lower
levels' terms, and [curve-kernel.md](curve-kernel.md) the arithmetic.

## Three roles pay three prices

A backup needs only D_s: one term for each dirty slot. A primary also needs the tag, three top P's and the
lower terms. So these are separate calls, `MoveData` and `Prepare`, and a slice's file keeps the base points
apart from the other keys: a backup loads 64 bytes for each slot in use, a primary 512.

Both take lists of shards, because six dirty slots cannot fill the vector lanes or pay for a pairing. Both find
their deltas by comparing two immutable vectors that share unchanged parts. So no list of changes has to be kept
in step with the store, and recovery, repair, a split and an old epoch are all the same operation as a write.

This is one core of an AMD EPYC with AVX-512 IFMA, at radices 32,24,16 and 16,16,16, with 250 slots in use and
six dirty in a batch (`go test -bench . -cpu 1 ./internal/crypto/commitment ./internal/crypto/setup`). The machine was shared,
with more runnable threads than cores during the series. So the table has the median of a series of six to nine
runs, and the best that any run gave.

| Work | Aim | Best | Median when crowded |
|---|--:|--:|--:|
| Dirty slot on a primary, 64 shards a call | 30 us | 28 us | 35 us |
| The same, one shard a call | | 146 us | 182 us |
| Dirty slot on a backup, 64 shards a call | 3 us | 2.3 us | 3.1 us |
| The same, one shard a call | | 8.4 us | 9.8 us |
| Cold opening | 30 us | 40 us | 50 us |
| Sealer, 8,192 shards: check, add and open | 150 ms | 36 + 23 + 89 ms | 74 + 38 + 147 ms |
| Node: check 1,536 top openings | | 8.7 ms | 16 ms |
| Setup, for each slot | | 34 us | 49 us |

## Checking terms without a pairing for each read

R15 wants checked terms. Three options were weighed, and only the last was built.

- A pairing for each cold opening is about 0.6 ms, over ten times the opening.
- Checking every term of a version costs in proportion to the shard, not to the writes.
- Checking the terms that moved, as one random sum over all shards of a call. In the first profile that was 16% of
  `Prepare`, over a third of it the pairing. Points are sorted by level and digit first, so one pass gives both
  the plain sums and the sum weighted by digits.

That leaves a term that is damaged in memory after its check. It needs no checksum: a point with a flipped bit
is off the curve, and so is any sum it enters. Testing each result takes three field multiplications. One test
flips a bit in every cached point in turn, keys and cached openings included, and compares all answers. When a
check fails, the prover computes the state again from freshly read keys. If that matches the sealed data, the
cache was at fault and nobody is told. If not, the replica's values are wrong and it is repaired.

These checks look for faults, so their weights have 24 bits: one bad point is caught by any nonzero weight. The
sealers' check of reports and the ceremony's check of keys face an adversary, and use 128 bits.

## The sealers

Condition 8 as written combines the verifying key's points in G2 with fresh weights. We put the weights on the
G1 side instead. That takes three more pairs, but every G2 point stays fixed, so one routine with precomputed
lines serves reports, terms, top openings and the ceremony.

The top sums are immutable, and an update adds up each changed family afresh rather than by deltas. Under load
nearly every shard changes in every epoch, so deltas would double the additions. Each deed's products are
remembered; without them an update took 134 ms, against 23. The manifest carries every g_s, which spares a
starting sealer 12,288 hashes to the curve.

## The key on disk

Points are stored uncompressed, since decompression costs 6 us (from the design study) and a primary would pay it
eight times for each slot. The manifest has one hash for each slice, of a header that has a hash for each section.
So a node reads and checks only the sections whose slots it uses, and keeps no file open. A peer checks the whole
slice before it hands out any of it, so that a rotten copy makes the asker turn elsewhere instead of failing again.

Spare shard numbers need slices from the start, since the secrets are gone when a split wants one. For `dev`, 16
shards come with 128 shard numbers of 256 slots. That key took 1.5 s on two crowded cores, and all of `demo` 11 s.

## The ceremony

A verifying key has exactly one well-formed opening key. Three simplifications follow. `combine` checks only the
sum, and looks at the inputs only to name a culprit, so a further party costs an addition (21 ms for a full-size
shard) and not a check (60 ms). `verify` needs the sum and the Schnorr proofs, not the parties' 26 GB each. And a
sum is the same kind of folder as a contribution, so sums can be added.

Writing the manual showed a gap: a party could verify the combined folder, and the operator could still start
the registry from another key. `ceremony verify --config` closes it.

## A node's checks for faults

A node checks the [lower terms](opening-terms.md#what-a-replica-keeps) that it serves, and each epoch's top openings, as one random sum with one multi-pairing. These weights
are short: 4,096 draws, none zero and no value in more than two. That is enough, because no client relies on them.
They keep a node from serving a proof that its client would reject.

| Fault | Chance that one check misses it |
|---|---|
| One wrong term or key, or any damage to one shard's top opening | None |
| A flipped bit in any number of points, which takes them off the curve | Negligible |
| Errors that are small multiples of each other, such as two terms swapped by a bug | At most 1 in 2,048, with fresh weights for each check |

That was a mistake, since peers choose some of these points. The weights [now have 62 bits](bugs/short-check-weights.md).

The checks that face an attacker, a client's ([condition](../docs/commitment.md#conditions) 5) and the sealers' (condition 8), have 128-bit weights.
