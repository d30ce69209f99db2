# `ready` counts a node as a copy of past epochs that it cannot read, so new disks lose the proof window
State: open
Kind: lost data
Found by: an independent tester of the store

**How it showed.** A node started with `EIO` on one log of rows, and its newest cut was repaired. The other two members then got new disks, each after `ready` had passed on the one before.
No `ready` waited. In epoch 49, with a window of 100, no node could prove epoch 7, and `get` was refused with `not_held`. With a bad sector those epochs are gone. The newest cut is not harmed.

**Cause.** `appendGaps` (`node/pins.go`) takes the window's gaps from `Store.Gaps`, which looks only at steps. The steps were read, and a repair of the same batch keeps its step's link. So the node
reports the whole window, though no repair brings it, and `reviewUnread` itself waits those epochs out. The sealers count two copies where there is one.

**Test.** The tester's script, among the known issues. In the control the file can be read.
