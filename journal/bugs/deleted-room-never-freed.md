# Scattered deletes freed no room, so a full registry went on refusing puts
State: open
Kind: hang
Found by: an independent tester of the store

A table was folded for its garbage only once a quarter of it was deleted, however short the node was. Deletions are tiny in the log, and
the puts that would have called for folds were refused.

With under 128 MiB to spare, which is where a node stops being short, any garbage is now worth a fold, the best yield first.

Test: `TestScatteredDeletesFreeTheirRoomOnceItIsScarce`. In the script, 68 MiB of deletes now free 23 to 83 MiB, and puts resume. Those folds end when the room is no longer scarce, so how much they free depends on how full the disk was.
Cost: a node that is short of room rewrites tables for little gain.

**What is left.** A node with room to spare still frees little, and on bcc03b26 a full one [freed under half](three-old-scripts-fail-at-times.md). `TestKnownScatteredDeletesFreeTheirRoom` shows it.
