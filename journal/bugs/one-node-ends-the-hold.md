# One node that was short of room for another reason ended the hold
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the archives
Test: `TestNoTroubleOfOneMachineEndsAHold`, `TestAnOutgrownNodeGetsItsMemoryBackDuringAHold`, `TestSealersEndAHoldOnlyIfItWouldStopTheirLog`

**How it showed.** An only archive was stopped. One node lacked descriptors for 40 s, or another file filled its disk for 6 s. The archive then had a gap for good, though the hold had taken under 1 MiB.

**Cause.** The sealers compared a node's room with its earlier room, and never with what the hold takes.

**Fix.** From format 5, a node says whether the hold has taken as much as it has left, or as it lacks. That is [what the held epochs have replaced](dead-archive-keeps-disks-full.md).
A sealer puts the same test to its own tables.
The first fix still let a quota, a lack of memory, or a file that grew slowly end a hold of any size. [Each now has its measure](../size-of-the-hold.md#what-it-is-compared-with).

**Cost.** One bit in a report. Under a quota, a hold of less than 32 MiB stays, and the node takes no batches meanwhile.

`TestANodeOnAFullDiskEndsTheHold` and `TestASealerThatIsShortOfRoomEndsTheHold` had demanded this loss: they filled the disk with another file. In both, the hold now takes the room that is left.
Four cases of the simulation had demanded it too: a quota and a full sealer beside a hold of a few KiB, and two disks that would have stayed short without the hold. Each kind now has a case in which the hold must end, and one in which it must stay.

The sealer's measure [was still wrong](sealer-ends-a-small-hold.md). Since format 6 machines report bytes, and [the leader decides](../who-ends-the-hold.md).

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
