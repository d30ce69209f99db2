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

## A page that nobody has

The member that is ahead may have lost a page, which the other has only in an older form. If that one has lost another page, [it cannot replay](bugs/rewritten-pages-never-mend.md). No option was timed.

| Option | Verdict |
|---|---|
| Keep old rows until every member has caught up | A dead member would fill the disks |
| Replay a batch without its damaged page | Where pages are cut, and which slots they take, depends on that page |
| The source applies its batches to the one page that is asked for | It misses writes that only the asker has, in its log or in the page's other blocks |
| **Every holder sends what it has of the page's keys, and the asker puts that in order** | Chosen. Rows, deletions, stretches known to be empty and logged writes each have a batch's number. A write's condition concerns only its own key, and the sealers say which parts were taken |

A WAL may end with batches that were never sealed, so each shorter run of them is tried too. A source that lies can keep the page from being made, but cannot have a false one taken.

## What a node keeps for a mend

A node went on freeing what a waiting mend needed: [the parent's rows](bugs/lagging-member-gives-no-clues-across-a-split.md) and [the WAL](bugs/mend-ignores-stored-batches-in-the-wal.md). No option was timed.

| Option | Verdict |
|---|---|
| Do not prune the parent, and make no checkpoint | The other shards' writes fill the disk, and then all of it must go |
| Log the stored batches again at each checkpoint | They must be in memory before the first one, and are written each time |
| **Keep the parent's last version before the split, an absorbed shard, and the segments from before the first checkpoint of the wait** | Chosen. Later writes add to none of them. Each restart adds the segments up to its first checkpoint |

A member keeps those while it lacks the sealed cut, unless both others are known to have it. One is not enough, since it may find its damage only as it is copied.
It keeps them on a short disk too. The first rule freed them there, since the mend may be waiting for room. But room can be added, and a last copy cannot.

An absorbed shard's number may be given to the very shard that is to be mended.

| Option | Verdict |
|---|---|
| Repair the new shard only once another member serves it | That member may find its damage only as it is copied, when the old rows are gone |
| Use no number again until every former member has answered | A dead node would use up the numbers |
| **Drop the shard, and keep its rows as a relic** | Chosen. Files already name an incarnation, so it takes one record on the shelf and no copy. The node needs no exception for numbers or memory |

The WAL is read when clues are asked for, and what was found is forgotten every 32 s.

| Option | Verdict |
|---|---|
| Hold every batch that concerns the shard | Built first. It takes as much memory as the WAL has of the shard, and no budget counted it |
| Read the WAL for each page | A lost table would cost hundreds of reads of all of it |
| **Keep keys and hashes from the page onward, as far as a budget goes** | Chosen. A mend takes its pages in order. A value is read from its own record |

## What a store has lost unknowingly

A store that has lost a part of its log of rows does not know which keys it lacks, and an upper half has no rows for its parent's deletions. So each run of older records is also tried as the only one that was lost.
One source's log is also tried with what another has after it.

Its other rows may be stale too, so the last written of each key's rows is tried. A row is doubtful if a store that has come further has none for the key.
Trying every choice of those was the first fix, and ends at 12 rows. It failed a test with 60, of which 20 had been deleted.
So a store that has not passed its check folds no deletion away. What it has folded away is then older than what it has lost, and one cut in the order of writing parts the two.
Runs in that order and in the keys' are tried as well, up to 4,096 guesses.

## A table without its index

| Option | Verdict |
|---|---|
| Write the index twice | It does nothing for the tables that exist, or for one that is cut short, and two copies in one sector die together |
| Make the index again, and use the table | Only the index names its shard, and says how much of the log it has |
| **Find its blocks, and use them only as clues** | Chosen. Rows are in order, and the values after them have their hashes. A false find costs nothing, since the digest decides |

Values made of small numbers at first passed for rows, so a row's hash must have 16 different bytes. The test of this then passed 1,500 seeds.

## What it cannot do

A page is taken only by its digest, so only a version that some member has stored can be mended. The way from there to the sealed cut must be in that member's own WAL.
A member that is behind gets its old pages from the others for as long as they keep those rows, which is at least the window.
Nothing brings back what was freed before the damage was found. A node that is short of disk lets the versions before its newest leave the window, as long as some other member has the sealed cut.
