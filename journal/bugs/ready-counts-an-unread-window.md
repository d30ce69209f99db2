# `ready` counts a node as a copy of past epochs that it cannot read, so new disks lose the proof window
State: fixed
Kind: lost data
Found by: an independent tester of the store

**How it showed.** A node started with `EIO` on one log of rows, and its newest cut was repaired. The other two members then got new disks, each after `ready` had passed on the one before.
No `ready` waited. In epoch 49, with a window of 100, no node could prove epoch 7, and `get` was refused with `not_held`. With a bad sector those epochs are gone. The newest cut is not harmed.

**Cause.** `appendGaps` (`node/pins.go`) takes the window's gaps from `Store.Gaps`, which looks only at steps. The steps were read, and a repair of the same batch keeps its step's link. So the node
reports the whole window, though no repair brings it, and `reviewUnread` itself waits those epochs out. The sealers count two copies where there is one.

**Fix.** After a start that missed some rows, a node is *unsure* of a shard's epochs before the version with which it began to serve. It is then no copy of them, and may still have the last.
That ends when they leave the window. By reading, an older pin had the same mistake until its first check, so the node is now unsure of that too.

**Not taken.** Checking each version of the window, which would read the shard once for each.

**Cost.** If a second member lacks those epochs, `ready` waits for up to a window, even where the unread bytes are another shard's. Writes and reads do no more work.

**Test.** `TestAWindowThatMayNeedUnreadRowsDoesNotCountAsACopy` in the simulation.
