# After a restart of all under load, nodes pass --memory by up to 71%
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** Nodes of 128 MiB with four cores and two full-size shards peaked at 150 to 219 MiB in the seconds after their start.

**Cause.** Scratch memory. In a heap of 114 MB, 43 were curve workspaces and 27 buffers for disk reads. Writes, reads without terms and the loading of shards each had a limit, and nothing limited them together.
Any call could be given any workspace, so each grew to about 10 MB. Idle scratch was kept for ten seconds, however short memory was.

**Fix.** Long sums have workspaces of their own, and a node runs one for each 64 MiB of its budget at once. When its caches cannot bring it under its limit, it lets go of all idle scratch.
Over three restarts of all under load, the highest peak fell from 178 to 127 MiB, and while a wiped peer copied from 143 to 127. The script saw 132 and 137, and 206 before: within the tenth that a container should leave, but not by much.

**Cost.** On a node with no more than 64 MiB a core, a read that derives terms may wait for a write's sum, and the reverse.

**Test.** `TestOnlyLongSumsWaitForATurn` and `TestShedLetsGoOfIdleItems`. The tester's script and its control pass.
