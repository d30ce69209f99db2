# Opening terms: when to make them, and which to keep

The caches, limits and hedging described here were later replaced: see [cheap-proofs.md](cheap-proofs.md) and [read-limits.md](read-limits.md).
So were the checks and the use of combs: see [term-checks.md](term-checks.md) and [combs.md](combs.md#combs-in-stripes).

## The problem

To open a slot, a replica needs two points, U and P, for each sibling at each lower level. Under the registry
load a shard has about 250 slots in use, and in one epoch about 24 of them change and 6 are opened, a tenth of
those for a random epoch among the last 150. A node leads 512 shards. Every term costs a multiplication when its
slot changes, and 128 bytes for each epoch in which it differs.

All times below are from one core of an AMD EPYC with AVX-512 IFMA that was shared with other work. The same
binary ran up to 1.7 times slower from one minute to the next, so comparisons are best-of or side by side.

## When to make them

Three policies are built in `research/terms`, with a test that they give the same sums. This is microseconds of
curve work for one shard and epoch: four batches of six dirty slots, over 64 shards at once, and then reads one
at a time. Each is the best of 13 to 55 epochs, with the policies taking turns.

| Reads an epoch | Eager: all terms with each batch | Lazy: when a reader needs them | Derived: slots' terms from values at each read |
|--:|--:|--:|--:|
| 0 | 525 | **232** | 397 |
| 1 | 610 | 528 | **524** |
| 6 | **715** | 849 | 1,119 |
| 24 | **1,317** | 1,717 | 3,411 |

Eager wins at the load that counts. Waiting saves little, because few slots change twice before someone reads
their family. And lazy work is dearer work: it is done for one reader and one shard, so vector lanes stay
empty, and it multiplies each delta by h three times (data, family, slot), where the eager path does so once and
adds the result up the tree.

Lazy is 2.3 times cheaper for a shard that nobody reads. We left that gain alone. It exists only with an
unbounded backlog, and then the first reader of a full shard waits: catching up one epoch of a hot shard took 29
to 75 ms, against a limit of 25 ms. A replica that is not the primary does work lazily, since it is seldom read.
Its first read of an epoch costs about 2 ms, and the node prepares it like a primary once it is read often.

## Which to keep

This is one shard after 150 epochs, measured on the heap (`BenchmarkWindow`), and one opening at an old epoch
(`BenchmarkOpen`, the best run).

| Kept for an old epoch | Memory for a shard | For 512 shards | One old opening |
|---|--:|--:|--:|
| All terms, values and cached openings, sharing what did not change | 5,634 KiB | 2.8 GiB | as for the newest, 40 us |
| **The terms above the slots** | 425 KiB | 212 MiB | 173 us |
| Nothing | the newest versions only | | 2,500 us |

Sharing helps less than it seems it should: 24 random slots touch most of the 16 families, so an epoch copies
nearly everything. Keeping nothing would add some 60 us to each write, at 0.6 old reads for 24 writes. The
middle row adds about 3. So the newest two sealed versions are full, and older ones are thin: one allocation
without pointers. The memory budget drops the oldest thin ones, and those fall to the last row.

A thin version keeps no values, and takes them from the store. They are checked exactly: the family's values
times their bases must equal the parent's U, which was checked when it was made. That is a third of the
multiplications of an old opening. A checksum of the values would be cheaper, but it would be a second mechanism
for an estimated 1% of a primary's curve time.

Two cases would have been slow with only these rules. An export reads every page of one old epoch, so a thin
version that has been opened about as many times as it has families is made full again. And a first draft let
an overdrawn budget drop the oldest version even when it had just been derived, which would have cost a
derivation for each page. The version derived last now stays.

## Making a cold opening cheaper

L is 47 bits when any radix is 32, as the top one is at full scale, though radix 16 needs only 19. The first
version summed with short weights and then multiplied each result by the other 28 bits, and added the levels'
B's in affine form. In its profile, field inversions took 0.80 s of 4.1 s, with 1.8 s in cold openings.

Now the keys of the lower levels are multiplied by that factor once, as they are loaded, so every term is born
scaled, and an opening is one round of short sums. The price is one multiplication for each batch, to get D_s
back from the scaled root. Also, a level on which all slots in use lie under one node keeps no P at all, since
nothing has a sibling there; that is why the store gives out low slots first. When the slots first outgrow the
node, the terms are recomputed once. Run side by side, twice:

| Microseconds | Before | After |
|---|--:|--:|
| Cold opening, registry load | 62, 53 | 49, 41 |
| Cold opening, hot shard | 47, 49 | 42, 33 |
| Dirty slot on a primary (with shorter check weights too) | 43, 40 | 41, 34 |

A much-read version opens whole families of slots, at 15 us each (read-path.md). Elsewhere
the aim of 30 us for a cold opening is missed. What remains is mostly latency: four sums cannot fill eight lanes,
and each round of additions waits for an inversion. Gathering several readers' openings into one call would cure
that, at the cost of making them wait for each other. It is not built.

For a hot shard, each slot's opening is cached in its version behind an atomic pointer, and the first reader
computes it for all who wait. The upper levels' shares are cached for each node too. A lookup takes no lock: it
took 1.06, 0.26 and 0.09 us of wall time on 1, 4 and 8 threads, much of it cache misses.

## Second pass: make a term when a read needs it

The sections above describe the first design. This one replaced its scaled keys, its opening of whole families and
its reviving of old versions. Unless a figure says otherwise it is the median of five short runs that alternated
with the old code on the same cores. "Without IFMA" is `GODEBUG=cpu.avx512ifma=off`.

### The restart

After all nodes of 8,192 shards restarted on a processor without IFMA, the cluster refused requests for over a
minute. A primary's first batch made every term of its shard before it attested: 27 ms, after scaling the keys. A
job was sized by its writes, so it could hold hundreds of such shards on one core. Meanwhile every read of a shard
without terms queued for one lock of the whole node, to do the same work again.

Most of that work is the slots' own terms, which are single products and cost three to six times as much as a term
of a long sum. Neither an attestation nor the first read needs them. So now:

- A shard starts with the report and the terms above its slots. Both are long sums.
- A reader that finds its family bare makes that one leaf. The next batch adopts it, and keeps it current.
- A backup that keeps terms for its readers leaves out the report, four of the seven products.
- Readers wait only for their own shard's derivation. Half of the cores may derive at once.
- A job counts a cold shard as a third of its slots.

We stopped and started three nodes with 1,536 shards of about 217 slots, so that each led 512 as at full scale.
They had no IFMA, shared five cores with the load generator, and were offered 1,500 writes a second for 40 s as
soon as they were ready. There is one run of each, and the second has other work of the same day in it too.

| | Refused | Longest acknowledgement | Read p99 | Within the service limits | Server CPU |
|---|--:|--:|--:|--:|--:|
| Before | 10,293 | 34 s | never | not in 40 s | 207 s |
| After | 0 | 7.8 s | 24 ms | after 12 s | 54 s |

With 1,024 shards on four nodes of 3 million records each, killing one node refused nothing. The longest
acknowledgement took 4.3 s at 6,000 writes a second with IFMA, and 4.8 s at 2,500 without. Restarting all four on
those five cores took 13 to 21 s until they were ready; half of that loads records, and an eighth is curve work.

We did not keep terms on disk. A backup has none to save, so a failover would need this path anyway.

A shard that nobody reads never gets leaves. That is the gain that the first design left alone, and it needs no
backlog: the terms above the slots are always current, so a reader never waits for more than one leaf.

### What failed on the way

**Opening a bare family straight from its values.** That was how old epochs were opened, so the first version used
it for all bare families, marked them, and let the next batches make up to 64 leaves each. A shard that turned hot
without IFMA then had a median read of 355 ms for its first 4 s. A leaf's 32 single products fill the lanes, which
the three long sums did not, so with IFMA the leaf is the cheaper way to open even one slot, and it serves the next
reader too. The median fell to 2.2 ms, with some changes to the read path in between. Reviving became a cache of leaves, and the limit of 64 went.

**Unchecked keys.** With no leaves, a batch checked nothing that involved the last level's keys, and the test with
another shard's keys passed a batch that it should refuse. Now the keys of a bare family's changed slots go into the
batch's pairing check in place of their terms. A reader's leaf is thus checked keys times values that add up to a
checked U, as an old epoch's opening always was. Before a batch keeps it, it goes through the pairing as well.

**Making each leaf twice.** At first the reader's leaf stayed in its version, and the next batch made it again. The
readers' half alone was 2.4 us a write in the first minute of a load.

### The checks

A U above the slots is now the sum of its children, not its old value plus a delta. So the D that two replicas
attest vouches for every U of the families that moved.

The random weights of fault checks had 24 bits, eight additions a point. They now have three signed digits. One bad
point still never passes. Two errors that are exact multiples of each other cancel about once in 1,000 times instead
of once in 16 million; such a pair comes from a bug, not from a flipped bit, and a bug repeats. The sealers' check
of reports faces attackers, and keeps its 128 bits.

### Results

`go test -run xxx -bench . -cpu 1 ./internal/crypto/commitment`, in microseconds, for shards of 250 slots. The column
without IFMA includes the new scalar kernel (curve-kernel.md).

| | With IFMA, before | After | Without, before | After |
|---|--:|--:|--:|--:|
| A cold shard's first batch, keys loaded | 3,598 | 2,096 | 27,910 | 6,863 |
| A write on a primary, 14 a batch | 19.8 | 17.2 | 146 | 73 |
| The same, 100 a batch | 13.7 | 12.7 | 106 | 55 |
| A write on a backup, 14 a batch | 1.6 | 1.5 | 10.4 | 6.0 |
| A cold opening | 29.5 | 19.0 | 120 | 61 |
| One of an old epoch | 135 | 97 | 593 | 407 |
| A backup's first in an epoch | 1,891 | 1,158 | 7,617 | 2,251 |

Two clusters then ran side by side on five crowded cores, with IFMA, and differed only in `commitment` and `curve`.
This was before leaves were adopted. The figures are microseconds a write in the nodes' profiles, one run each.

| Writes a second for each shard | Primary | Both backups | Openings | All curve work |
|--:|--:|--:|--:|--:|
| 7 | 48.8 to 42.8 | 11.2 to 9.8 | 34.5 to 24.4 | 97 to 79 |
| 52 | 32.3 to 28.8 | 7.1 to 7.6 | 28.7 to 20.5 | 68 to 57 |

Without IFMA, a full-size hot shard offered 10,000 reads a second on those cores has a p99 of 5 to 6 ms after its
first 4 s, and of 320 ms in them. The system as it was before this pass, on a busier machine, refused reads there.

**The aim was to halve the curve work of a write. That is met without IFMA, and missed with it.** A changed slot is
nine products over three replicas, and the kernel runs them near the multiplier's rate. These were counted, in
multiplier instructions or from profiles, and not built:

| Idea | Why not |
|---|---|
| Store each key's multiple by 2^53, to halve the doublings | The second table of multiples takes back nearly all of it |
| Store six such multiples and build no table | 40% off the single products, but three times the keys' memory, and a slot must be written twice to repay them |
| Lower terms once an epoch | An epoch now has one batch when the work fits. D would need a product of its own for the others |
| Keep old epochs' leaves, shared by slot | About 3 us a write, for 0.3 to 1.2 GB a node and millions of pointers |
| Gather several readers' openings | An opening is now under 20 us, and at 7,000 reads a second on a node two seldom meet |
| Fold a batch's pairing into the epoch's | 9 us a write on a node with eight replicas, which is a thousandth of its core |

## What a replica keeps

Slots that share a parent are a **family**, and a family's **leaf** is the U and P of each of its slots.

| State of a shard | Terms in memory | A read at that state |
|---|---|---|
| Unsealed and the newest two sealed, on a primary or a mirror | Those above the slots, and a leaf for each family that has been read | Weighs the siblings' terms |
| Older, in the window | Those above the slots, and the slots' terms that later writes replaced. When memory is short the oldest replaced terms go first | Gathers one leaf first, and multiplies the values whose terms are gone |
| The last four sealed, on a backup; the whole window while the shard is hot | Those above the slots, which the primary sends | Makes one leaf from the values first |
| Older when memory is short, for a shard of over 256 slots | Those above the slots, with the families' compressed | Takes 32 square roots, and then makes one leaf |
| Older still when memory is short, and the window on a backup, for a shard of over 256 slots | Those above the families, a sixteenth as many | Makes the terms of 16 families first, in about a millisecond |
| Any other, and all after a restart | None | Makes the terms above the slots first, from the nearest state that has them |

Without AVX-512 IFMA, a primary also keeps a **comb** of each lower key that its writes use: the key times 1, 2^15 and so on, in 448 bytes.
A product with a comb needs a seventh of the doublings. Combs take at most half of the memory for terms,
and give way to the terms above the slots.

Every lower term that a batch moves is checked by pairing before it is served, and so are the last level's keys of
the slots that have no leaf. A leaf that a reader makes from those keys must add up to its family's U. A backup checks
the terms that it is sent by pairing too, and that they add up to the sealed D_s. For the last level's keys it relies on
the manifest's hashes, and on the primary's check of the same keys.
