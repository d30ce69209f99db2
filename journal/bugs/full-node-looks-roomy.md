# A full node seemed to have unlimited room after a silence
State: fixed
Kind: broken promise
Found by: a model, reading the code

**Cause.** The leading sealer forgot all of a node's report after a silence or a restart, and no figure stands for no limit. The planner also waits for a node to be steady, and no misplaced replica was seen.

**Fix.** The last figures stay until new ones come. That costs nothing.

**Test.** `TestAFullNodeHasNoRoomAfterASilence`.
