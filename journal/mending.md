# Mending a stored version

## The problem

A sealed cut is in no store for a moment, and for as long as a copy takes if it is a split. If the members stop then, each has only an earlier version and batches.
With damage on each, [no replay reached the cut, and no repair had a source](bugs/replayed-split-never-mends.md).

## The options

| Option | Verdict |
|---|---|
| Undo flipped bits before the replay | Cures one bit, and no sector |
| Only make the replay as lenient as the live split | Cures values. A batch still cannot be applied to a damaged page |
| Have the live split check every value | Holds the shard up for a read of the half, and damage can come after it |
| Repair to the stored version, from a peer that has that step | Needs no new message, and is what format 4 does. It fails if the peer is a batch behind, was repaired past the step, or has the records under the parent's number |
| **Ask for pages by digest and values by hash** | Chosen. A peer tries its rows of that range as of two batches, in every shard that has had it, and needs no step |

The same search replaced the one that the folders which are set aside had. No option was timed.

## What was learned

- **A mend must go on past what nobody has.** One value with a flipped bit would otherwise keep it from the page that the replay needs. The check after the replay undoes the bit.
- **A repair can destroy the only way to a page.** One member had stored the split and later writes, and lost a page of the upper half. The other had that page before the split, and the batches.
  Its lower half was repaired past the split, which left those batches without a base. A damaged parent of an absent half is therefore mended before it is repaired.
- **A member that waits must not prune.** A peer that is one batch behind needs the page as it was before that batch.

## What it cannot do

Pages are not replayed one by one, which leaves [an open bug](bugs/rewritten-pages-never-mend.md). Suppose that the member which is behind has lost a page, and that the other has since rewritten that page and freed its old rows.
The first then cannot replay, so it cannot make a page that the second has lost and that was rewritten too. Old rows are freed only after the window, while the shard is served or the disk is short.
