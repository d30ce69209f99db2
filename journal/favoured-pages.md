# Pages of their own for favoured parts

An offer needs the earlier ones on its page, since a page's digest is a hash. So one transaction that loses a key to a plain write drops all that follow it, and [no order can prevent that](bugs/plain-writes-slow-all-transactions.md).
That proof takes the pages as given. But the harm is greatest in a shard with few pages, and such a shard has thousands of free slots.

## The options

| Design | Result |
|---|---|
| Rank the transactions with contested keys last | It was in use. The first plain write to each key still dropped the favoured ones again. It is now deleted, with its hint and the primaries' memory of keys |
| A page for every offer in a small shard | Not built. No offer would need another, but every registry with transactions would pay in slots moved and in longer proofs of ranges, with or without any conflict |
| **A page for every favoured part** | Built. It costs nothing until a whole transaction has been dropped |

A batch says how many of its parts are favoured. Each member cuts the pages between their keys before it makes the offers. Other parts come after them, so they cannot drop them.
The commit batch keeps the cuts. The small pages are sparse, so the next parts that write them have them merged, by the rule that there was.

## How many pages

Pages that are never written again stay small, as under keys that ascend. So a shard may have as many pages as would be half full, and 1,024 more. It leaves over an eighth of its slots free, or it would be split.
With too few slots, the parts share pages in even runs. A split or a merge of the shard packs all pages again.

The simulation has 30 transactions in an epoch on one page, of which a third share keys with plain writes. A seed fails if a tenth of the other transactions take over two epochs.

| Pages that a shard may have | Seeds that fail |
|---|--:|
| 4 of 16, for the first parts only | At least 40 of 98 |
| 8 of 16, in even runs | 15 of 38 |
| 12 of 16 | 9 of 200 |
| 13 of 16, by the rule above | 1 of 200 |
| 55 of 64, by the same rule, and a seed fails if any one takes over two | None of 200 |

On real processes, 8 shards began with 2,000 records and took 200 and then 500 transactions a second, each with one update. They ended with 33,500 records in 2,845 pages, where plain writes would have made about 1,500.
A full audit, an export, a watch and an archive all passed.

A shard that has no free slot gains nothing. It has thousands of pages, so its offers share one only if their keys are neighbours, and those are still ordered by how often they have been dropped.
