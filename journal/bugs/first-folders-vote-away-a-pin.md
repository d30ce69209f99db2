# Sealers that returned from their first folders voted at once, and a confirmed pin was lost although an intact disk had it
State: fixed
Kind: lost data
Found by: an independent tester of losses

**How it showed.** Of the three sealers of five that had committed a pin, two came back from first folders, and elected a leader with the two that lacked it.

**Cause.** A founding log looks like that of a sealer that has lost nothing.

**Fix** (`consensus/admission.go`). A sealer whose disk recalls no boot of its own first polls without a name. If a peer recalls one, it has lost a disk, and is a learner. It stops
being one at once if no log has moved on from the founding one.

The first rule was simpler: a founding log is a learner if any peer's has moved on. It also caught the last sealer of an honest first start. With one disk wiped
just then, two of three were learners and nobody was elected (seed 138 of `TestRandomFaults`).

**Test.** `TestFirstFoldersDoNotVoteInARegistryThatHasMovedOn`. In the rerun the pinned epoch stayed provable.

**Cost.** One more round of polls at a first start. If most sealers return from first folders together they need `--trust-disk`, as emptied ones do.
