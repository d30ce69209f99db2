# A split that lacked the room to copy its upper half left the shard refusing puts and deletes
State: fixed
Kind: hang
Found by: an independent tester of the store

The copy comes after the seal, and nothing counted its room. It failed, made the node full, and was repeated for ever with all later
commits behind it. The replicas' disks were of one size, so all three stopped.

Each holder now sets room aside for the splits that the sealers have reserved, in one order, and says in its pulse how much each gets.
The primary closes the split only when every member and learner that is in service offers enough for the half. Having backups refuse to
attest was not done, since the shard would stall until the next generation each time. Skipping a sealed split's copy would lose the half if all did it.

If something else fills the disk between that check and the copy, the node's commits still wait for room.

Test: `TestASplitWaitsUntilEveryMemberHasRoomForIt`. In the script, puts and deletes now seal.
Cost: a field in the pulse. One member that is short of room puts a split off, and the shard's pages grow meanwhile.
