# Making a shard's pages from an export's

**The problem.** A commitment binds pages and their slots, and not only records. A node takes a part only if it gives the sealed commitment. So whatever moved pages without changing a record
made the export useless for a lost shard. Testers showed that for [refused transactions](bugs/refused-transaction-spoils-export.md) and for [merges](bugs/merge-spoils-export.md).

None of the options was timed, and only the chosen ones were built.

| Option | Verdict |
|---|---|
| The sealers learn when a range's records last changed, and accept any arrangement of proven parts | It is the most general. But it needs a new kind of cut, which descends from no state that anyone holds, and two members with the export. Today the sealed commitment alone decides, so a mistake cannot take back a write |
| Arrange only for parts whose conditions hold | A transaction can be refused in another shard |
| Put the arranging in the first offer's delta | Slots are shared, so every offer would need that one, and fall with it |
| Arrange in the batch after a commit | An export can fall between the two |
| **The arranging is a delta of its own, taken with any offer that changes a record** | Chosen. Only writes, splits and merges now change a commitment |
| A merge arranges all pages by the records alone | It rehashes the whole shard, and does nothing for format 4 |
| Search for the splits and merges | Where a shard was split before it merged again can be any key |
| **The sealers list the merges, and the node retraces them** | Chosen. Splits need no list, since any number of them does the same as one. Nor does the absorbed shard's past, since only its records come over |

**The list is bounded,** at 16, because the first shard of a queue is never written and absorbs others for ever. Merges that are not listed, as in format 4, are searched for.
Records that follow others are packed in the same way however many merges bring them, so the only unknown is where the first merge with records ended. That gives one arrangement for each part.

**What is left** is [a bug of its own](bugs/written-neighbour-spoils-export.md).
