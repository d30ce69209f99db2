# Opening terms: when to make them, and which to keep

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
