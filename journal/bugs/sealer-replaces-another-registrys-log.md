# A sealer that started on another registry's volume took its log for damage, and replaced it
State: fixed
Kind: lost data
Found by: reading the code, and then shown on the real programs

**How it showed.** A sealer started on the `data/` of a sealer of another registry, as v0.1.0 or 4e21f80 had left it. It logged that its log was damaged and caught up from its peers.
It deleted the other's log, wrote over its roots and tables, and labelled the folder as its own. In today's format [the label](swapped-volumes-erase-shards.md) refused the folder, but a volume
at `data/raft` lost its log in the same way.

**Cause.** It came with [the fix for a stale first block](stale-first-block-stops-the-start.md), which judged the whole file by its snapshot.

**Fix** (`sealer/consensus/reading.go`). A log with another registry's snapshot is damage only if it breaks off: before further records, or anywhere in its first 4 KiB, since a log may be shorter than the
block that replaced it. Any other is refused. The archive is opened only once the log is accepted, since that writes to it. Only the empty file `lock` may be added to a refused folder.

A foreign log that is itself damaged looks like a stale block, or names no registry at all, and was still replaced. The signed roots beside it now decide: if none of the first is this registry's, the folder is refused.
Where there are no such roots, as on a volume at `data/raft`, the file is renamed to `log.aside-1` before the sealer writes its own. A stale block that happens to be a whole log stops the start, and the error says to delete the file.

**Test.** `TestASealerLeavesAnotherRegistrysUnlabelledFolderAsItIs` on real processes, `TestAnotherRegistrysLogIsRefusedAndItsBlocksAreDamage`, `TestADamagedLogBesideAnotherRegistrysRootsIsRefused`
and `TestALogThatStartsAsAnotherRegistrysIsDamaged`.

**Cost.** A log whose first record is damaged stays on the disk until the operator deletes it.
