# The curve's work on full shards

## The problem

At full size a shard has 4,096 slots and gets 25 to 50 writes a seal, so every batch is tiny beside it. The curve was over a quarter of a write's 387 us.

| The primary's sums | The backups' sums | Checks of terms | Leaves for backups' and old reads | Readers' stencils | Copies | Hashing |
|--:|--:|--:|--:|--:|--:|--:|
| 43 | 14.6 | 19.7 | 18.8 | 12.6 | 8 | 12 |

With a seal each second, the window's terms had also outgrown their budget, so that every version was compressed as it aged.

## The roofline

For a write, the primary has four terms in long sums, for its report, and about 3.5 lone products, for the terms of the slot's ancestors. A backup has one term in a long sum.
With IFMA, eight lone products take 104,000 instructions of the multiplier: 105 doublings of 570, 36 additions of 990, and a table. Eight terms of a long sum take 25,000.
So the primary's floor is about 8.2 us a write on a Zen 5, and it takes 17 to 20. A read is six rows of about 97 additions and doublings.

Without IFMA a changed slot takes 232 additions of 78 to 116 ns, with [rakes](rakes.md). The curve is then 44% of a node's CPU, against 27%. **Nothing here made that arithmetic faster,** though the work that was dropped is dropped there too.

## What was built

- **Strands.** A few long sums used to leave most lanes empty. They are now cut into strands that fill the lanes, and the strands are added up.
- **Sparse versions.** An old version keeps only the families' terms that the next one replaced. A reader gathers a group from the later versions, and checks that its U's add up.
- **A list of versions that is shared** with its readers until it must change where they look. It used to be copied whole at every change.
- **Copies are checked only for steady readers.** One stray read used to have a backup check a shard's copies for the next 1,024 changed slots, which is forty epochs. A read now pays for 256, and the first for none.
- **Copies travel as they lie in memory,** and are tested for the curve only if they are checked.
- **Top openings.** A node's check weighs them by the differences of random numbers. That is as sound as independent weights, and a point that neighbours share is multiplied once. A lone top has no weight.
- [A pairing in lanes](pairing.md), which is most of a small node's checks.

## Results

`BenchmarkFullShards` does the three replicas' curve work at the full shape. These are us a write, from three pairs of runs in which the two builds shared one core of a busy Zen 5.

| | Before | After |
|---|--:|--:|
| A large node | 50.4, 54.8, 59.3 | 40.0, 42.6, 45.0 |
| With 30% of the reads on backups | 60.6, 62.2, 67.3 | 48.7, 53.2, 53.2 |
| A node with one shard | 122, 123, 124 | 53, 55, 57 |
| MiB of terms for a shard | 10.95 | 5.0 |

| Change | What it touches | Before | After |
|---|---|--:|--:|
| Strands | ns a term, one sum of 25 | 2,704, 2,409, 2,152 | 1,836, 1,764, 1,767 |
| | Four such sums | 1,994, 1,912, 1,928 | 1,137, 1,056, 980 |
| | Five | 1,500, 1,683, 1,491 | 1,255, 1,275, 1,179 |
| Sparse versions | us a write for the window, one run | 7.4 | 3.8 |
| The shared list | The same | 3.2 | 2.0 |
| Fewer checks of copies | us a write for checks, one run | 11.1 | 7.1 |
| | And for reads, which now pay for strays | 9.3 | 11.9 |
| The pairing, with the changes above | us a write for checks, with one shard | 71 | 14.4 |
| Top openings | ms to check 4,096, one run | 21.8 | 12.0 |
| | Without IFMA | 91 | 72 |

On 60 real machines, a short run soon after a restart showed no gain: the nodes took 324 us a write, against 326. It had the changes up to the pairing.
The checks of terms were 3.3% of the nodes' time, against 3.1% before. So many reads strayed to backups there that probably all copies were still checked.

That run also showed an old bug. A backup that took over an idle shard could send its coarse terms as a whole copy. No reader was served from it, but it failed its receiver's check of all copies in every epoch.
Such terms are no longer sent, and copies that have failed together wait for their own readers.

## The key without IFMA

The opening key is made by [complete formulas without branches](bugs/setup-timing-tells-secrets.md), which ran on a field written in Go. They now have kernels with MULX and ADX, and a test reads those for branches and indexed loads.
A slot took 566, 452 and 564 us, and takes 348, 312 and 325.

Six of a slot's seven products now also share their doublings, which need no secrecy. By count that is 1.45 times less, but the additions and the reading of tables remain. These are us a slot, from three runs in turns on a busy core.

| | Before | After |
|---|--:|--:|
| Without IFMA | 324, 257, 285 | 211, 188, 270 |
| With it | 43.0, 43.6, 44.3 | 38.3, 43.0, 44.2 |

With IFMA the larger tables leave the first cache, and little is gained. So a key takes about five times as long without IFMA, where it took eleven.

## Counted, and not built

| Option | By count | Why not |
|---|---|---|
| Combs of two or six teeth for all slots | 15% or 31% of the lone products | They take 35 or 207 MB on a full node |
| The lower P's as a tag that readers need not combine | Not counted | It changes the argument for soundness |
| Merging a reader's rows of P's | 28% of the stencil | That is under 1% of a write |
| A stray read's share straight from the values, with no leaf | Half of a leaf's cost | That is about 1% of a write |
| Checking a stray read's opening, and not its terms | The checks of copies | With a tenth of the reads astray, a pairing for each costs as much as the checks do |
| Sums over Eisenstein integers for the check of copies | 1.4 to 1.7 times | That is under 1% of a write |

A start's full check was not improved. Of 37.5 CPU-s in one profile, the SHA-256 kernels took 11.5, which is their floor. The Go around them took 7.7, reading 7, checksums 3 and merging 3.
On real machines hashing was 30% of the check, and the first touch of the page cache's memory was 41%.
