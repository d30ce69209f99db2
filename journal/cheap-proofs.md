# Proofs that are cheap at any epoch and on any replica

This follows [read-path.md](read-path.md) and [opening-terms.md](opening-terms.md), and replaces their caches and their hedging.
[cold-reads.md](cold-reads.md) came later. "The release" is v0.1.0. All figures are from AMD EPYC virtual machines whose speed varies twofold, so only ratios of runs taken
in turns mean anything.

## The problem

A read of the registry mix cost the release 140 us (from the design study), a quarter of all that a write costs. We profiled three
nodes under 9,600 writes and 2,400 reads a second, on a crowded machine, and later did the same with our changes:

| us a read | The release | With the changes below, on the old store |
|---|--:|--:|
| System calls, parsing and the rest of HTTP | 97 | 35 |
| Openings: leaves made from values | 28 | 5 |
| Openings: the stencil, inversions and the join | 33 | 25 |
| Pages, values and old versions | 52 | 34 |
| Ranges, one read in fifty | 18 | 16 |
| All that runs on the request's goroutine | 228 | 115 |

We had expected the curve to be the largest part. It was a quarter. With `--batched`, the release's client still sent nearly every
read alone, because it batched only what had to queue.

## The roofline of a cold opening

One sum over a level's siblings takes 61 doublings and 37 to 44 additions, about 12 us for eight lanes. An opening has two sums for
each lower level that is in use: four for a shard of 250 slots, and six for a full one. So with full lanes it costs 6 or 9 us, and
alone 12 us and an inversion of 2.6. A leaf made from values adds 32 single products, 65 us at the multiplier's rate.

`go test -run xxx -bench Open -cpu 1 ./internal/crypto/commitment`, in microseconds, with cold caches on a crowded machine. Each is the
range of two or three runs; the release's is one.

| One opening | The release, 250 slots | Now | The release, 4,096 slots | Now |
|---|--:|--:|--:|--:|
| Alone | 27 | 25 to 29 | | 28 to 38 |
| Eight together | | 14 to 16 | | 18 to 22 |
| At an old epoch | 147 | 39 to 48 | 239 | 42 to 55 |
| A backup's first in an epoch | 1,625 | 126 | 15,258 | 177 |

Of the 4,096 slots, 2,000 changed in each of the release's epochs and 1,000 in ours, which flatters the last figure. Ours include joining the top levels, which the release did afterwards with an inversion of its own.
Eight together are at about twice the roofline. The rest is loading points into lanes, memory and the conversion to affine form.

## Decisions

### Gather in the client, not in the node

| Option | |
|---|---|
| Hold an opening in the node until another reader comes | Counted, not built. At 6,000 reads a second the wait is 170 us, and parking a goroutine costs about as much as the 6 us that it saves |
| **Let reads wait in the client, and open a request's slots together** | Shares the lanes, and also the system calls, which cost four times as much |

`StartGet` is for callers with thousands of reads under way, so its reads wait up to 4 ms when the last request to that node was
under 8 ms ago. `Get` never waits: a loop of them would run at one read in 4 ms. The median read went from 1.3 to 4.7 ms. A wait of
8 ms would save about 15 us more, by arithmetic, but the hedge would then come too late for a p99 of 25 ms.

A client that sends one read to a request gains only the rest. That is the crowd, and phones.

### Keep the terms that writes replace

| What an old epoch keeps of its slots' terms | Memory for a shard of 250 slots with 100 writes an epoch | |
|---|--:|---|
| Nothing | 0 | 32 products for each read |
| Whole leaves, shared where unchanged | 4.9 MB | Every family changes in every epoch |
| **Only the terms that the next state replaced** | 1.7 MB | A reader gathers its leaf from later epochs |

The memory is by arithmetic. opening-terms.md had turned this down for its millions of pointers; there are now two slices for each
epoch. We first meant to follow the history forward from the epoch read, which goes wrong when a version is dropped or derived.
A term is instead found by its slot and 40 bits of its value, and the leaf must add up as before, so any of them may be missing.
They are the first thing that the budget drops. A node with full shards and 32 bytes a record keeps few or none, and
multiplies as the release did.

We also counted opening an old slot straight from its values, with two sums of 15 terms and no leaf. It needs nine inversions, and
came to 65 to 70 us against the leaf's 65.

### Send the upper terms to the backups

| How a backup gets the terms above its slots | Cost for each write, on both backups | Its first read in an epoch |
|---|--:|--:|
| Derive them for the first reader, as the release did | 0 | 1.4 ms, or 10 ms for a full shard |
| Compute them with every batch | About 8 us, by count | About 130 us |
| **Take them from the primary, and check them** | 0.55 us in a node's profile | 126 or 177 us |

Deriving remains for a backup that has missed a copy, and `BenchmarkOpen` times both. With it, hedging one read in a hundred would keep every
backup of a full shard deriving in every epoch: 12 us a write, by count.

A copy holds the terms that differ from the last sealed state's, and one in 16 is whole, so no message asks for one. A backup trusts none.
It checks all of an epoch's copies with one pairing as it publishes that epoch. Checking them only when a reader strays would be free
in a calm cluster, but would put half a millisecond on exactly the reads that are already late.

A hot shard's backups no longer move terms of their own either. When every slot changes in each epoch, making each leaf once
(23 ms, by count) is cheaper than moving it (40), and the seal does not wait for it.

### Hedge after 10 ms

One node of six was stopped for 80 ms in every 100, under 3,000 writes and 1,500 reads a second. Two later pairs, run side by side, gave a p99 of 82 and 79 ms for the release, and 11.7 and 12.2 now.

| | Read p50 | p99 | Old epochs' p99 | Ranges' p99 | Server CPU-seconds |
|---|--:|--:|--:|--:|--:|
| The release | 1.1 ms | 77 | 77 | 81 | 21.4 |
| Now | 1.0 | **11.5** | 75 | 82 | 25.5 |
| Now, batched | 5.0 | **13.6** | 86 | 76 | 25.2 |

The machine's load rose to 90 during the table's last two runs. In the pairs, CPU time was 20.3 and 19.4 s against 18.0. Hedging alone would not
do: 13% of all reads meet that node, each would wait 10 ms, and all would be sent twice. So a node that has left a request unanswered
for that long is passed over, and again for four times as long as it was late. A fixed penalty would send half a second of reads to
the backups for every pause of the collector. Old epochs and ranges are not hedged early, since a backup pays far more for them and their limit is 100 ms.

We raised the share of reads that may be hedged from a twentieth to a fifth, and at first did so for every kind of read. That was wrong for
old epochs, where each hedge could cost a derivation just when all nodes were busy.

### Old epochs when memory is short

On real machines with 96 full shards and 1.3 GiB, deriving took 18% of a node, and the cluster collapsed. Combs had taken 88 MB of the terms'
199, and left 34 for the window's versions, which need 168. A read of a dropped epoch derived the whole shard, its garbage made the node short of
memory, and a node that is short dropped more.

| An old state of a full shard | Memory for 150 epochs | One read |
|---|--:|--:|
| With the terms that writes replaced | 25 MB, at 1,000 writes an epoch | 42 to 62 us |
| The terms above the slots | 5.2 MB | 177 us |
| **Coarse:** those above the families | 0.3 MB | 1.2 ms |
| Nothing | 0 | 23 to 28 ms |

Combs now give way before any version does, since a comb saves a write a few microseconds and a version saves a read a millisecond or more. Past that a
version turns coarse, and its reader makes the terms of 256 slots. That is so small that every backup keeps a coarse copy of each epoch too. A backup
that must still derive does so on one core, and refuses after 50 ms, since its reader has the primary to go back to. Its readers had also loaded all seven
keys of each slot, 43 MB in one heap profile; it now keeps two.

### One cache of openings, and one of pages

The release cached openings in the prover for its live versions, and again in a hot shard's two places for each slot, which held
only the two newest epochs. Now one cache holds openings by shard, state and slot, and another pages by digest, for any shard and epoch.
What was not used for an epoch goes. A slot's second reader loads its page whole, so no threshold decides what is cached.

A key read 16,000 times a second, on three crowded cores, with one run of each:

| Epochs that its readers name | The release: p99 | Refused | CPU-seconds | Now: p99 | Refused | CPU-seconds |
|---|--:|--:|--:|--:|--:|--:|
| One, six back | 51 ms | 0 | 29 | 18 ms | 0 | 10 |
| Ten | never | 31,162 | 31 | 18 ms | 0 | 10 |

Most of those 18 ms are the client's wait for company.

We removed the prover's cache of upper shares with the rest, and then put it back: with full lanes, a share that need not be computed is time saved.

## The result

`scripts/read-cost.sh PROGRAM --batched` on a quiet 32-core machine, the release and `2014f0a` in turns. That commit has the new store too.

| us a read, all in | First | Second | Third |
|---|--:|--:|--:|
| The release | 267 | 276 | 270 |
| Now | 114 | 128 | 114 |

That is 0.42 of the release, and 0.48 in the worst pairing. Where the release takes 140 us it would be 59, and the aim of 35 is missed.
We did not find out why this machine shows the release at twice the study's figure. Its nodes were a quarter busy and under a minute old,
so we suspect cold caches and fresh memory.

We then ran half that load on four six-core machines, with some changes taken out one at a time. Each machine ran each variant once, in another order.
Their hosts were busy, and one variant moved by half between machines.

| us a read | The four machines | Mean |
|---|---|--:|
| The release, batched | 195, 185, 266, 145 | 198 |
| Now, one read to a request | 119, 169, 238, 135 | 165 |
| Now, batched | 66, 97, 159, 105 | 107 |
| The same, keeping no replaced terms | 123, 104, 135, 104 | 117 |
| The same, opening each shard's slots apart | 132, 95, 139, 85 | 113 |
| The same, with no cache of openings | 80, 97, 129, 102 | 102 |

So at 800 reads a second from one client to each node the ratio is 0.54, and without batching 0.83. **The target of 60 us is met only when a client sends each
node some 1,600 reads a second.** Gathering in the client is the one gain that stands out of this noise. The others show in the table of openings above,
and the cache of openings shows none here, where only a quarter of the reads could hit it.

What is left, of 113 us in a later profile: HTTP 30, openings 28, ranges 18, values 16, pages 11, and finding the cut 7. A third of the stencil
multiplies by the factor that all weights share. Scaling the keys would remove that, for 5 us, and was given up once for its cost at a cold start.
