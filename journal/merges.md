# Merging shards, and using their numbers again

## The problem

The opening key has a fixed count of shard numbers, and every split spent one for good. Runs on real processes showed three costs.

- A queue of 37,500 records, at 15,000 writes a second, split every 15 to 20 s. After 130 s, 8 of its 9 shards were empty.
- A registry that had been filled and emptied put 1.5 million new keys in one shard, beside 30 empty ones.
- The proof that a deleted prefix is empty had a page for every shard that the prefix had ever had.

The rules are M1 to M6 in [the protocol](../docs/protocol.md#merges). A wrong merge loses confirmed records on all three
replicas at once, so each choice below went to the design that left most of the old assumptions standing. Only the chosen
ones were built. The others were rejected from reading the code, and have no figures.

## Decisions

**The left shard takes the right one's records in a batch.** The two need share no node, and the batch is logged, replayed
and attested like any other. That bounds the right one to 4 MiB.

| Rival | Why not |
|---|---|
| Move both shards to the same three nodes first | A move for each merge, and two logs that must agree at a replay |
| Merge only empty shards | One record left in each shard would keep all their numbers |
| Merge both into a third number, so that no range ever grows | It needs a spare number, and the registries that most need merges have none |

**Backups check the records against the commitment, and not against a root.** The first design put a range proof in the batch. But the
sealers already tell the backups the right shard's commitment, and base points are hashed. So the pages alone can be added
up, with no opening, pairing or key slice. No two pages may name one slot, or two false digests could add up to a true one.

**The last page grows, and the records are put as writes.** Keeping the right shard's pages would keep one empty page for
each old shard, and the proof of an empty prefix would not shrink. A merge also cannot run out of slots this way.

**Nothing is frozen beforehand.** A write to the right shard simply calls the merge off, and the ledger ends the left one's generation
in the same seal. That costs the left shard's writers one epoch, and the right one's nothing.

**Request ids are waited out.** Two chains of ids cannot become one without a new format for notes and recalls. So the right
shard must have sealed no id for 152 s. A cut that only merges has no id, so a run of empty shards halves every few epochs.

**An absorbed shard stays a shard.** The first design made its holders leaving ones. But an epoch of the window can be pinned
after the merge, and a pin needs members that are replaced when they die. So the record stays in the ledger with a mark, and repairs, drains,
pins and hearsay work on it unchanged. It is left out of the root, the map, the routes of writes and the status.

**A reused number starts above its last seq and generation.** The first design stamped each use with its first epoch. That
stamp would have had to reach the WAL, the store's steps, repair requests, terms, the page cache and the sealers' pool, which all go by
shard and seq. With a higher start no such pair ever repeats, and an old copy can only look far behind. It is still deleted first, since the upper half of a
split is not adopted over another copy. Its parent retires nothing until that is done.

**The founder's shards are not merged for being small.** A new registry's are all empty and idle, and would be gone before its first import.
One goes only if it has split or lost half its records, or if a split lacks a number. Any that was written before `allow-merges` counts as having split.

**A queue is told from a busy shard by its puts alone.** With merges only, it would still split every 15 s and hold about 30 numbers
that wait for ids and the window. Its deletes follow its appends, so no split divides its load for long.

**Archives need no rule.** The first design forbade a merge across an archive's boundary. But an archive keeps every shard that
overlaps its keys, and stores rows by key.

## What a growing range breaks in the store

Rows outside a shard's range are garbage that waits for a fold. Each of these has a case in `scripts/sabotage.sh`.

| Trap | Cure |
|---|---|
| A record from before a split shows again, though the right shard has deleted it | The merge deletes every key that has any row there. Deleting only the visible ones is not enough: a fold may drop an old deletion and keep the record under it |
| A fold drops the merge's rows, since their step is not yet written | Folds keep all rows after the newest step until then |
| A repair past a merge counts on old rows that a running fold is dropping | It waits for that fold |
| The late copy of a pin from before a split writes old rows under the merged range | M2: no merge while such an epoch is provable |
| A narrow pin is copied between two wide steps, and the later one inherits its range | That step gets a range of its own |
| A repair of the earlier shard has left rows under a reused number | They are dropped before the upper half is stored |

## Results

Six real nodes with 32 numbers of 256 slots and a window of 10 took 90,000 keys under one prefix, which used every number.
All but 421 were deleted. Four minutes later 48,000 came under another prefix. Each column is one run.

| | `--no-merges` | Merges |
|---|--:|--:|
| Shards, three minutes after the deletes | 32 | 5 |
| Receipt for the empty three quarters of the prefix | 5,095 bytes | 810 bytes |
| Records in the largest shard, after the new keys | 48,067 | 2,449 |

A queue of 1,500 records at one and a half times `--split-writes` now makes no split in 130 s.
Another filled a shard of 64 slots every 20 s, for 18 minutes with the default window. From the eleventh minute on it held 27 or 28 numbers,
of which half waited for the window.

A shard of 4 MB in 20 values and one of 55,000 small records were each absorbed, and the full audit agreed.

A publisher of the last release took 6.9, 8.0 and 8.0 s for its first write to absorbed keys, against 2.0 s before. It rejects every change of the map from a merge on,
until failures make it load the whole map, which takes 5 s for a write. No form of the changes would pass its check, so older registries must opt in.

Plain writes cost no more. At 12,000 a second on three shared cores, in turns, a CPU-second sealed 15,430, 14,418 and 15,017 without
this code, and 17,209, 16,319 and 15,600 with it. Nothing here could make them faster, so that difference is noise.

`TestSeedsWithMerges` shortens an id's life to 12 s, and moves the busy keys about so that shards can rest. It adds pins, kept history, forged merges,
lying holders, and disks that are old enough to have a number's earlier shard. A seed has about 7 merges and reuses 5 numbers.
The last 2,500 seeds all passed, with 18,052 merges and 13,105 reused numbers.

## What went wrong

- The first 500 seeds ended a leading sealer three times. It still had an attestation for a number that had just been freed.
- Taking absorbed shards out of the status hid them from a node that asks whether it may delete a folder which it had set aside.
  That folder can have the last copy of a pin. No seed showed it; a search for the status's readers did.
- The planner first doubled a cautious guess of the merged shard's pages, to stay far from the next split. That kept the last few
  shards of an emptied registry apart, which is why the table has 5. The next guess took the new pages to be full, and a shard of 55,000 records
  split just after its merge: pages are filled only to three quarters when the first of them was empty.

## What is left

- A shard that was wider at a pinned epoch absorbs nothing until that pin ends, and a number that a pin has is not spare.
  After `allow-merges` the ledger knows no shard's past, so any pin from before its last cut counts as such.
- A shard that is written once in two minutes is never absorbed, however small. It can still absorb others.
- While no sealer answers, only a node that has seen the merge in its map can name an absorbed shard's holders.
- A new leading sealer does not know how many records a founder's shard has had, unless it has none left.
