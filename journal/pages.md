# Pages: the digest and the proof layout

A page's digest is computed by three replicas for every write, and its layout decides every byte of a proof that
is not the opening. The aims were a mean of 416 bytes for a record and 512 for an absence, with 366,000 records in
4,096 slots. The opening takes 224 of them.

Times are from one core of a shared 32-core AMD EPYC. Other work on it moved them by up to a factor of two, so each
comparison says how busy it was. Sizes marked "estimate" were worked out on paper and never built.

## The layout

A page of about 90 records has a path of about 6.6 hashes. Position, fences and counts take some 16 bytes.

| Layout | Record | Absence |
|---|--:|--:|
| Leaves are records, 32-byte hashes; an absence shows both neighbours (estimate) | 450 | 570 |
| The same with 26-byte hashes (estimate) | 412 | 530 |
| A separator in each inner node, 26-byte hashes (estimate) | 426 | 480 |
| **Leaves are cells, 26-byte hashes** (measured, `TestFullScaleProofSizes`) | **410.6** | **472.0** |

**Cells.** The usual absence proof shows two adjacent leaves, and has special cases at both ends of a page. Those
cases are where forged absences have been found in other systems. Here each leaf also binds the two fences around
its record, so one leaf settles a whole interval. Record, absence and range proofs became one structure, a run of
cells, and the page's own fences need not be sent, because they are just the first and last cell's. The fences are
nearly free: the lower is a prefix of the key, and the upper differs from it in one byte. With a 32-byte key a leaf
takes two SHA-256 blocks with or without them.

The price is that a leaf depends on its neighbours' keys, so an insert changes up to three leaves. That cost nothing
until the store began to keep leaves between writes ([store-speed.md](store-speed.md)).

**26 bytes.** A hash of 208 bits resists collisions to 104 bits, which is what the curve gives anyway. Two of them
and a tag are 53 bytes, which fit one SHA-256 block with its padding; two whole hashes need two blocks. So
truncation saves 40 bytes a proof and a quarter of the compressions. 27 bytes also fit a block, but would miss the
aim by about a byte. Value hashes stay whole, because conditional writes and keys-only ranges expose them.

**A balanced tree**, not RFC 6962's shape. For 70 leaves the mean depth is 6.2 and not 6.7, and a page is rehashed
whole, so nothing is gained from stable subtrees.

**Short halves.** Since a digest has only 208 bits to carry, it is defined as 1 + x + lambda*y with 104-bit x and y.
A delta between two digests then splits along the curve's endomorphism into halves of 104 bits and not 127. A plain
208-bit number would have gained nothing: its halves are full length. The 1 keeps it from ever being 0.

## Hashing speed

The first version recursed and called `sha256.Sum256` for each node. I expected about 50 ns a block. It took
29 us for 90 records, or 110 ns a block, of which the SHA instructions were 44%. Three replicas would have spent
88 us on each write, more than the aim for the whole system.

The tree is now hashed level by level, sixteen messages at a time, by generated AVX-512 code. The format did not change.

| Records in the page | 12 | 45 | 90 |
|---|--:|--:|--:|
| One hash at a time, recursive (lightly loaded machine) | 4.2 us | 15.0 us | 29.3 us |
| Sixteen lanes (lightly loaded) | 2.2 us | 4.9 us | 11.2 us |
| Level by level without AVX-512 (overloaded machine, least of 31) | 3.8 us | 14.3 us | 29.7 us |
| Sixteen lanes (the same run) | 2.8 us | 8.6 us | 16.0 us |

I had estimated 6 us for 90. About half the time is the kernel, and the top levels of a tree leave most lanes empty.
Hashing several pages in one batch would fill them; that came later ([store-speed.md](store-speed.md)). Until
then a write to a page of ten times the records hashed about six times as long.

A server that keeps a hot page's `Tree` makes a proof in 1.0 us, against 11.6 us with rehashing.

## Checking speed

With library calls a check took 1.2 to 1.6 ms, over the 1 ms limit. The Miller loop was 57% of it.

1. **One pairing in each lane.** A full-scale check has exactly eight pairings, and the IFMA kernels have eight lanes.
   Each lane squares its own accumulator, which the library shares, and still the loop fell from 590-710 us to
   230-260 us. I had estimated 160. In alternating runs on an overloaded machine, a check fell from 2.0-2.3 ms to 0.9-1.0 ms.
2. **The verifier's own sums lost.** It began with a small wNAF routine of its own, to depend on nothing but the
   library. Once it used `internal/crypto/curve` for pairings, I compared the two (least of 20, overloaded machine):

   | | Own routine | `curve.Sums` |
   |---|--:|--:|
   | One record | 732 us | 644 us |
   | A range of 100 | 1,521 us | 788 us |
   | 64 records in one batch | 14.5 ms | 5.0 ms |
   | One record, no assembly at all | 1,829 us | 2,335 us |
   | A range of 100, no assembly at all | 2,938 us | 2,138 us |

   It lost one case of five, and it was a second copy of the same logic, so it went.

A single check still misses the aim of 0.5 ms: the least seen is 0.57 ms for an absence and 0.63 ms for a record. The
final exponentiation, which is the library's, is now over a quarter of it. Without IFMA the least seen is 1.26 ms,
which misses the limit too.

## Ranges

A segment may stop anywhere, and the verifier reports where. So a limit, a byte budget, a shard's end and a node
that holds only part of the range all need no code of their own, and a client checks any range in bounded memory.
A range of 100 at full scale carries about 730 bytes beyond its keys and values.

## An unchanged shard

Monitors want to skip shards that did not change. The obvious proof, a shard's commitment with its top opening, is
unsound (condition 9), and so is the range that comes with it, since a false deed can be hidden in a false D_s.
Adding the shard's tag and P's should repair it, but nodes do not keep those for old epochs. It turned out that no
commitment need be sent at all: the difference of two top openings must open the difference of two roots to zero.
That takes 129 bytes for each root and has a direct reduction. It does not give the shard's range, which a monitor
already has from the proof with which it read the shard.

## A wrong guess about receipts

I expected any changed byte of a receipt to fail. But a receipt names its own question, and an absence proof for
"fig" is also a true one for "fog". Nothing false is proved, yet a damaged file passed. Receipts now end with a checksum.
