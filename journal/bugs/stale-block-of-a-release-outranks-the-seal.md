# A first block that 4e21f80 wrote for another registry is replayed as a node's own steps
State: fixed
Kind: broken promise
Found by: an independent tester of the fixes for stale blocks

**How it showed.** The first block of a stopped node's `00000001.steps` was given that of another registry, which 4e21f80 had written, and which began with a repair to batch 9. The node's shard was at batch 3.
It was not ready after 25 s, nor after three more writes. The tester's node ended with `batch 7 is already committed`.

**Cause.** Two fixes met. [One](stale-first-block-stops-the-start.md) takes another registry's label for damage, and reads on. [The other](stale-block-outranks-the-seal.md) believes records without a stamp until it has seen one with it,
and at the head of the first file it has seen none.

**Fix.** A file with another registry's label gives only stamped records, and is reported as damaged. A stamped header ends the belief even if its body is damaged, as when a first record reaches into a stale second block.

**Cost.** If 4e21f80 wrote the damaged file too, all its records are lost to this node, and peers supply them. Nothing tells its own from the others.

**Test.** `TestUnstampedStepsOfAnotherRegistryAreNotReplayed`. On the real programs the node catches up, also in a registry that 4e21f80 began.
