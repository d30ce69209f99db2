# A small node calls a shard that fits too large, and leaves it without a quorum for 16 s more
State: fixed
Kind: broken promise
Found by: an independent tester of outgrown nodes

**How it showed.** A node of 128 MiB held eight shards with large pages within its budget, beside two of 1 GiB. It lost its disk while one of those was off. In about half of the runs it logged that one or two
of the shards had `grown past this node's memory budget`, and set `disk_stuck`. It had them back after 19 s, where it otherwise takes 3, and they had one member meanwhile. Its memory was never passed.

**Cause.** By reading: each [claim](outgrown-node-repairs-past-memory.md) (`newClaim` in `node/headroom.go`) adds four times its large page, and the claims are summed. `weigh` counts three copies for each core, and one more.
Shards without a quorum are repaired two to a core, so on two cores the claims come to 16 pages where the node will need 7. `noteOversized` then waits 16 s, although the other claims end at once.

**Fix.** A shard is too large only if its own claim passes what the last review left. The claims are still summed, since copies under way do hold their pages together.
But one that fails only for the others is tried again after 300 ms, with no warning, and the node is not stuck.

**Test.** `TestOnlyItsOwnSizeMakesACopyTooLarge`. The tester's script passed four times of four.
