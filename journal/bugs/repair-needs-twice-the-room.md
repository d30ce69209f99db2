# A repair kept the old values until it had all the new ones, and so filled a disk that had room for the records
State: fixed
Kind: hang
Found by: an independent tester of the store

The node was then full, started no further repair, and neither half ever became garbage. A repair still keeps both, since the old version
may be needed until the new one is whole. If that fills the disk, the node now [gives up its copy](full-node-misses-deletes.md) once
the old version has left the window, and copies the shard anew.

Test: `TestAFullNodeGivesUpAStaleCopyOnlyIfThatLosesNothing`. In the script the node catches up.
Cost: such a node is full for up to one window first.
