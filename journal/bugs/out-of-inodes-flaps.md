# A node that is out of inodes keeps saying that it has room
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownFreeBytesDoNotOverruleAWriteThatFoundNoRoom`

**How it shows.** One node's data is on a tmpfs with few inodes, and another program uses them up. `disk_refuses_writes` rightly shows 1. But the node logs two or three times a second that it has room again, and `disk_stuck` flickers. Writes go on, and nothing is lost.
That showed in 2 runs of 2, and not when the bytes were used up instead.

**Cause.** `Room.NoteDiskFull` takes a failed write's word only until the next measurement of free bytes. A user's quota and the metadata of btrfs should do the same.

**What would fix it.** The mark should last until a trial write of a new file succeeds. It was not tried.
