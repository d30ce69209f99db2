# Repairs beside a pin can lose the request ids from before a split
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** An epoch is pinned, writes are sealed, and their shard splits. Each of its three nodes then gets a new disk, and copies a pin from after the split.
Repeated after 80 s, 7 to 11 of 40 sealed writes end `unknown` with `id_too_old`, though R7 has each repair store the ids that it skips. Nothing is applied twice.
It takes three repairs in two minutes, which `ready` permits only with a short `--window`.

**Cause.** `skippedIDs` in `internal/node/ids.go` leaves out of an upper half's note whatever the store already gives, and that may be in the lower half's note.
`NotesOf` in `internal/node/store/lineage.go` gives that note for the upper keys only while the step before it has the range from before the split, as the first pin does.
The copy of a later pin comes between the two, and nothing finds those ids again.

**Fix.** A repair's note leaves out only what the shard's own stored steps have. Ids from another shard's notes are repeated in it, as those from a peer are.
To mend `NotesOf` for the later pin would not have done: an `unpin` of the first loses the ids too.

**Cost.** An upper half that is repaired within two minutes of its split stores those ids once more, within the 8 MiB of any repair's note.

**Test.** `TestARepairedHalfKeepsItsOwnIDs`, for the later pin and for the `unpin`.
