# Making a shard's pages from an export's

**The problem.** A commitment binds pages and their slots, and not only records. A node takes a part only if it gives the sealed commitment. So whatever moved pages without changing a record
made the export useless for a lost shard. Testers showed that for [refused transactions](bugs/refused-transaction-spoils-export.md) and for [merges](bugs/merge-spoils-export.md).

Only the last option was [timed](bugs/written-neighbour-spoils-export.md), and only it, the list and the separate delta were built.

| Option | Verdict |
|---|---|
| The sealers learn when a range's records last changed, and accept any arrangement of proven parts | It is the most general. But it needs a new kind of cut, which descends from no state that anyone holds, and two members with the export. Today the sealed commitment alone decides, so a mistake cannot take back a write |
| Arrange only for parts whose conditions hold | A transaction can be refused in another shard |
| Put the arranging in the first offer's delta | Slots are shared, so every offer would need that one, and fall with it |
| Arrange in the batch after a commit | An export can fall between the two |
| **The arranging is a delta of its own, taken with any offer that changes a record** | Chosen. Only writes, splits and merges now change a commitment |
| Search for the splits and merges | Where a shard was split before it merged again can be any key |
| The sealers list the merges, and the node retraces them | Built first, and removed. The list had to be bounded, and a neighbour's writes [moved pages that no list explains](bugs/written-neighbour-spoils-export.md) |
| The sealers keep each half's list of pages from its split | By estimate, 25 KB for each of 8,192 shards |
| **A split or a merge cuts all pages by the records alone** | Chosen. It had been turned down because it rehashes the whole shard, but a split already rehashed half. Nothing of a shard's past needs to be kept |

Pages are cut three quarters full, so that the next writes split none. A half that appends have left behind would then need more slots than there are, so pages get fuller once half of the slots are used.

**Splits and merges of format 4** are retraced. Any number of splits does the same as one. Records that follow others are packed in the same way however many
merges bring them, so the only unknown is where the first merge with records ended. That gives one arrangement for each part.
