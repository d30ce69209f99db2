# Copies of the past

A repair brought only the newest cut, so a pinned epoch lost one copy with each repair, move or new disk, and nothing said so.
Now a member answers for the pins of its shard as it does for the newest cut.

## Storing a version behind the newest

The first design had a repair pass through each pinned cut on its way to the newest. It cannot mend damage, nor serve a pin that is made
after the repair, nor a shard that has no quorum and must not wait. Each of those would have meant deleting a replica and copying it anew.

So the store learned to add an old version while the shard goes on (`Store.Backfill`). A row holds until the next row of its key, and a
replica that skipped the batches in between may have none. An old row would then bring a deleted key back, or undo a value that changed and
changed back. Each old row therefore goes into one record of the log with a row that keeps the next version as it is. Folds keep both versions
meanwhile, and the copy starts only when no fold is running that began without knowing that. The store's model test has backfills among its
writes, splits, prunes, folds and power cuts.

Rows serve only the versions from their own on, so a pin that is copied after the newest cut brings every record again, until
[a fold merges the two](bugs/late-pin-takes-room-twice.md). To save that transfer an empty replica still begins with its oldest pin, unless the shard needs it for a quorum.

## Which cut

A node asks a sealer for its shards at each pin, and prunes by batch number. The dates of its own steps are too late if it missed notices.
Until it has the answer it keeps every step that could be the one.

A shard keeps its number and its start in a split. Its members keep the whole range of an earlier pin, and the upper half's name them when they refuse.

## Counting copies

Each report lists the pins that a node lacks, and the epochs of the window that its repairs skipped. The leader counts copies from those.

- `status` counts a shard as lacking a replica while a member has yet to copy a pin. A pin with no copy left is shown, and nobody waits for it.
- `remove --force` needs two other copies of each pin that the node may have, and one of each epoch of the window.
- `ready` waits for pins, and for an epoch of the window only if the node lacks it and one copy is left. Waiting for every skipped epoch would
  cost five minutes for each restart. The gaps that a rolling restart leaves do not overlap, so it never waits.

## What is left

- The window is not copied, and damage in it is not mended. Three new disks within one window lose its older epochs, unless `ready` is heeded.
- A drained node still waits for `unpin`, though the members have the pin by then.
- A value that changed and changed back is stored again for the later version. A power cut may tear that copy, which is then damage like any other.

## Cost

Each pinned cut is read once after a start, at a quarter of one job's time, and then scrubbed. A new replica copies the pins too. One that was needed for a
quorum fetches what its oldest pin shares with the newest cut twice. A node asks a sealer once for each pin and boot, and again for a new shard. Reports
and the status have new fields. No stored format changed, and the paths of writes and proofs did not. Speed was not measured.

## Checking and copying

Pinned epochs are read after each start, and scrubbed too. A damaged one is copied again while the replica goes on serving, unless the node has under 128 MiB to spare.
An empty replica copies its oldest pin before the newest cut, unless the shard has no quorum without it.
