# When a hold is worth ending

Epochs that are given up while an only archive is down are lost for good. A hold that never ends makes writes wait for the archive. So a hold should end exactly when that gives a node or a sealer room that it needs.
Three bugs came from judging by something else: [any lack of room](bugs/one-node-ends-the-hold.md), [the store's growth](bugs/dead-archive-keeps-disks-full.md) and [all replaced values](bugs/pinned-values-end-the-hold.md).
This page has the measures. [Another](who-ends-the-hold.md) says who applies them, and has what changed for memory and for shards that have left.

## Its size

| Option | Verdict |
|---|---|
| Charge each replaced value to the step that wrote it | A backup that takes a batch's result from its primary never sees the old row. The totals would have to be stored, and a later pin would change them |
| Have folds note the sizes in each table | A table that is not folded again knows nothing of its pending rows, or of a later pin |
| Always count the rows | It needs no totals, but at 230 ns a row a node with 100 million would answer 23 s late, also where the totals are exact |
| Count only where the totals are in doubt, and only if they would end the hold | Chosen. The count asks the folds' own rule, so pins, splits and repairs need no case of their own |

## What it is compared with

| The machine | The hold ends if |
|---|---|
| Nears a limit of its disk | It has as much as is left. Under 32 MiB it must also have grown by that much, and by a third of the room that went meanwhile |
| Is short or full | It has what ends that state, which is 32 MiB above the limit |
| Has a write refused, though its disk claims room | It has 32 MiB, with which a full node takes batches again |
| Has outgrown its memory | The shards that have left it, and that only the window keeps, weigh as much as it is over |

The first row once had only its first sentence. But a disk that another file fills slowly passes through every distance from the limit, so a hold of any size ended.
A floor of 32 MiB alone would let a hold make a disk short that has 110 MiB free, and such a disk stays short after the hold too.
Measuring from the most room that the disk had during the hold failed for a disk that another file had filled first. So the measure starts anew whenever something else takes most of the room.
A sealer with no room at all still ended any hold, which grows by the clock there. So the disk must also have lost 64 KiB since, which is more than the odd blocks that a full one has left.
