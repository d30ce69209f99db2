# Keeping the heads of led shards in memory

## The problem

On a [dense node](dense.md) every replica read a page's head for every write: 38 KB and 63 us over the three. With [aids](../docs/protocol.md#aids) only the primary needs the head.
A third of a node's heads take 33 bytes for each record that it holds. But the cache treated all shards alike, could have only a third of `--memory`, and lay in Go's heap.
There a quarter of the budget is kept for garbage, and a page that grows leaves its old self behind, about 1 KB for each insert.

## Where the heads lie

| Option | |
|---|---|
| The heap, with a larger share | The prototype. It needed 900 MiB for 4.4 million records |
| Chunks of 256 bytes, copied out for each use | No pointer ever leaves the lock, and nothing fragments. But each write and proof copies 9 KB more, and Apply could no longer edit in place. Not built |
| A log of blocks that is cleaned | At nine tenths full, each page that grows costs five to nine copies. Not built |
| **Slabs of blocks in sizes a fourteenth apart, in one mapping** | About 4% is slack. Pages all grow together and leave their old sizes' slabs half empty, so blocks are moved when that frees a fiftieth |

A block may be used under its shard's lock, or by the one Apply that is under way. One that is evicted meanwhile is freed when that Apply ends, and that Apply also makes the moves that it held up.
The mapping outlives every user, so a mistake would give wrong bytes, which a reader's digest refuses, and not a fault. The store's tests overwrite each block as it is freed.
Pending rows stay in the heap: folds hold them with no lock, and there a mistake would reach the disk.

The runtime's limit falls whenever the arena takes another 2 MiB, since a new primary fills hundreds of MB between two collections.

## Who gets the memory

Led shards, and those that are read half as hard as led ones are used, come first. The store may double its share for them, as far as the node's measured heap leaves room.
Other shards are cached only if they fit whole, since a backup pays less for an extract than for a page of its own. Single busy pages keep a thirty-second.

## What it gained

Three nodes on three shared cores, with 24 full shards of 10 million records in all and 1,024 MiB, under the steady load at 16,000 writes a second. The two builds differ only in whether any shard is favoured,
so both have aids and spills. They ran in turns for 22 s each, on a busy machine.

| | Sealed for each CPU-second | KB read for a write |
|---|--:|--:|
| None favoured | 10,213, 9,828, 9,387 | 10.4, 11.5, 12.1 |
| Led heads resident, with [their values' offsets](spills.md#values-offsets) | 11,806, 12,833, 14,618 | 2.1, 2.7, 2.4 |

**That budget is 256 MiB and 79 bytes a record. With 64, the heads do not all fit, and on a small, fast node the gain is gone.** These nodes had 8.8 million records or more in 792 MiB, and their led heads need 330 MB or more.

| Cores a node | Writes a second | MB of heads | KB read for a write |
|--:|--:|--:|--:|
| 2 | 11,000 | 261 | 7.1 |
| 6 | 27,000 | 43 to 84 | 12.5 to 13.0, against 14.4 to 14.5 |

In the second row, on a quiet machine, the two builds sealed 5,489, 5,942 and 5,623 for each CPU-second against 5,660, 5,675 and 6,163. The heads took 70 MB from the collector's room, which then ran twice as often.
Offered 110,000 a second, both sealed 45,000 to 50,000, and neither passed 738 MiB.

What fills such a heap is many things. In a profile of 394 MB, opening terms had 77, batches under way about 70, curve scratch 40, pending rows 47, values' offsets 31, the opening key 25 and disk buffers 22.
Much of that follows the rate and the cores, and not the records. A one-core node with 37.5 million records in 3 GiB had a heap of 935 MB, and room for all its led heads.

On nodes of 128 MiB the arena held within 0.3 MB of the 4 to 9 MB of pages, once a squeeze had ended.

## Wrong guesses

- *A new primary need not read ahead, since its writes fill the cache at no more than the old cost.* At 25 writes a second for a shard that takes a quarter of an hour: a full-size node still read a page for every second write.
  A start also filled the cache with whichever shards loaded first. It now caches only those that fit, and favoured shards are read ahead at about 32 MB a second.
- *Outside the heap, the collector's room can shrink with the heap.* A collection costs 60 to 130 ms whatever lies outside, since heads never had pointers. By our estimate a MB of room and a MB of heads are worth the same, about 0.1 us a write, when the room is a seventh of the budget.
- *Huge pages for heaps under 1 GiB would make collections cheap.* One pair of runs showed nothing, so the limit stays.
- *A mapping for each store costs nothing.* Tests open tens of thousands, and ran out of mappings. Neighbouring ones merge if the same advice covers all of each.

## Not built

Heads without their leaves are a quarter smaller, and cost about 5 us more to hash for each use. By estimate that pays only while between three quarters and all of the heads fit.

## After a takeover

A new primary reads its heads as they are needed, and the rest in the background.
