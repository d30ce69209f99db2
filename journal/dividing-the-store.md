# Dividing the store, and using the field's words

## The problem

At 3a833e14 `internal/node/store` was one package of about 9,700 lines, and `Store` had 183 methods. Each could reach the page cache, the histories of all shards and the log of versions.
The path of a write was spread over files that also decided what a start keeps. So nobody could work on the speed of pages while someone else worked on repair.

The store also had words of its own for things that the field has names for. Some words had several meanings, and the new statement had taken *annex* from the store.

## The counts

| | Lines, without tests | Methods of its main type | It is given |
|---|--:|--:|---|
| `store`, before | 9,728 | 184 | |
| `store` | 706 | 15 | The folder |
| `pages` | 4,035 | 55, and 8 on its `Control` | Seven methods of the disk, a `gather.Source` and the budget |
| `versions` | 3,929 | 111, and 14 on its `Control` | Ten methods of a shard's cache, and the budget |
| `state` | 870 | | Nothing |
| `gather` | 442 | | The rows, three methods of an index, and the sizes of large pages |
| `valuecache` | 434 | | The budget |
| `budget` | 59 | | One method of the rows |

The whole grew by about 750 lines: constructors, accessors, the interfaces and their contracts.
`Store` embeds both halves, so its callers still see about ninety methods. Three calls outside the store changed with the cut.

## How it was cut

Sorting the methods by the fields that they touch gave two halves, and four things that both need.

- **The version** is what the halves hand each other, so it has a package below both. Its fields stay private. Fifteen or so places had built a version field by field, and now use a constructor. Two methods change one in place, and say who may.
- **Putting a page together from rows** is how a write gets a page that is not cached, and also how a scrub, a repair and a split read. It is `gather`. It looks like the disk's, but every miss of the cache runs through it.
- **Memory** is one account. The disk's half counts its edits in it, and the cache gives way to them. As `budget` it needs no call from one half to the other.
- **A commit, a load, a repair and a drop all change the cache.** They used to write its fields. They now tell a `versions.Cache` what has happened, and `pages/follow.go` decides what follows. None of those calls returns a page, so nothing that is stored depends on the cache.

Upkeep alternates between the halves: a squeeze evicts pages, then sheds kept edits, and then closes the arena's gaps. That order stays in `Store`, which reaches each half through a `Control` that callers never see.

## Options

| Option | Why not, or why |
|---|---|
| `pages` imports `versions` | Not built. A commit must tell the cache, so one interface was needed anyway, and pages could not have been tested without a disk. |
| The cache apart from applying | Not built. An apply edits cached pages in place under two locks of the cache, and prefetches its tables. That seam would cut through the hottest loop. |
| Callers use `store.Pages` and `store.Versions` | Not built. It would change some hundreds of calls, and most callers use both. |
| The disk's half returns work for the cache | Not built. A load lends each page to the cache for a moment, so returned work would have to copy it. |
| Two halves with an interface each, embedded in `Store` | Chosen. No interface takes a closure, so nothing new escapes to the heap. |

The move was made by a program that knew the types, and so could tell a version's `values` from the store's. What it could not move was then edited by hand.

## Showing that nothing changed

- **Stored bytes.** One seeded run of 200 epochs has writes, deletes, a split, a pin, squeezes, reads of old versions and a restart. Every ten epochs it hashed all the files, and the counts of reads and of memory. With budgets of 64 KiB, 1 MiB and 16 MiB the hashes were the same before the cut, after it, and after the store's renames.
- **Messages.** The hashes of 80 simulated worlds, made as in [dividing-the-sealer.md](dividing-the-sealer.md), were the same before and after the cut, and around each of three batches of renames.
- **Tests.** All 146 tests of the package remain. Those that look inside one half moved with it, and five are new. The 27 cases of `scripts/sabotage.sh` that were run again were all caught.

These are microseconds a write, on four cores of a busy machine, with the two programs in turns. Each cell has the median, and then the best and the worst.

| | Runs | Before | After |
|---|--:|---|---|
| Applying to cached pages | 10 | 3.90 (3.67, 4.48) | 3.80 (3.51, 4.40) |
| The same, and making both aids | 10 | 5.04 (4.80, 5.91) | 4.95 (4.42, 5.64) |
| Committing | 10 | 1.62 (1.16, 1.91) | 1.41 (1.14, 1.75) |
| Applying to pages from the disk | 3 | 13.1 (12.7, 13.6) | 12.8 (12.1, 13.5) |
| Applying with a multiproof | 3 | 5.01 (4.77, 5.97) | 5.10 (5.02, 6.08) |
| Applying a state diff | 3 | 0.23 (0.23, 0.24) | 0.21 (0.20, 0.23) |
| `BenchmarkRegistryLoad`, with compactions | 10 | 5.85 (5.10, 6.50) | 5.82 (5.24, 6.66) |

That noise would hide a loss of 5%. So both programs were also run at the same time on one core, where they suffer the same neighbours, and their user CPU time was compared.
The divided store took 0.5% more over six pairs of `BenchmarkApply` (from 0.6% less to 1.5% more). It took 0.9% more over eighteen pairs of `BenchmarkRegistryLoad` (from 2.8% less to 3.9% more).
A loss of about 1% is therefore possible, and no cause for one was found. Allocations are the same: 2,127,662 against 2,127,670 for a run of the first, and 1,403,953 against 1,403,965 for the second.

## Assertions

There are seven, all on facts of the store's own making. For example, each change has the write that decided it, only a whole version is stored, and no more pages or edits are let go than were counted.
"A shard's edits ascend" and "a page is in one slot" were left out, since a disk or a peer can make them false. "An apply ends only after it has begun" was taken out again: it would have caught a case of `scripts/sabotage.sh` before the test could, and so hidden whether that test still works.

## The words

Earlier entries of this journal keep the old words.

| Was | Is |
|---|---|
| fold | compaction. Closing the gaps in the arena of pages is now *defragmenting*. |
| step | version edit, or *edit* inside `versions`. Its list of pages is whole or an *increment*. |
| the store's annex | overflow file |
| rake | fixed-base table, `curve.FixedBase` |
| crest | upper Merkle nodes, `page.UpperNodes` |
| the top level's crown | `commitment.UpperSums`. A *crown* is only a page's. |
| extract | multiproof |
| brief | state diff. A brief manifest is *abridged*, and a brief request is a `ShortRequest`. |
| `Operator.Hold`, `Store.Hold`, `Budget.Hold`, `Docket.Hold`, `Service.Hold` | `LeaseEpoch`, `Retain`, `SetSlots`, `Take`, `HoldBack`. *The hold* is the archives'. |
| `Router.Witness` | `NoteRead`. A *witness* is an outside cosigner. |
| `line.Turn`, `asking.Turn`, a throttle's turn | `Permit`, `Permit`, waiter. The type `Turn` is a transaction's. |
| the marks of a drop, of a cached page, of a term and of the log of rows | tombstone, leaf sum, term name, log end |
| `store.Gap` | `Hole`. The type `Gap` is a run of missing epochs. |
| an archive's shelf, an export's shelf | library, part reader. *The shelf* has the store's notes. |

The files keep the suffixes `.steps` and `.annex`, and the metrics keep the names `extracted_batches_total` and `briefed_batches_total`.

## Left as it was

- **Keeper, hearsay, trail and call.** *Keeper* is in files and metrics, and "rollback guard" says less. The others were not tried.
- **`Mark` and `LogMark`** still both exist. One says when a cut was sealed, and the other is a keeper's high-water mark.
- **Lease** has the field's meaning in both its uses, and the glossary names them.
- **Plain English.** A `pollGap` is a pause, a survey looks something over, sealers take turns, and a caller holds a lock. An archive's records of its epochs are still *steps*.
- **Version** is a shard's state in the store, and a key's old value in a kept history. Users know the second, and the first is the field's word.
- **Most tests still open a whole store,** since they crash it, damage it and read it back. Each half has one test under a stand-in for the other.
