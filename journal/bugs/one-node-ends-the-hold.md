# One node that was short of room for another reason ended the hold
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the archives
Test: `TestTheHoldEndsOnlyForRoomThatItHasTaken`

**How it showed.** An only archive was stopped. One node lacked descriptors for 40 s, or another file filled its disk for 6 s. The archive then had a gap for good, though the hold had taken under 1 MiB.

**Cause.** The sealers compared a node's room with its earlier room, and never with what the hold takes.

**Fix.** From format 5, a node says whether the hold has taken as much as it has left, or as it lacks. That is [what the held epochs have replaced](dead-archive-keeps-disks-full.md).
A sealer puts the same test to its own tables. A write that finds no room on a disk that claims to have some still ends the hold, as does a lack of memory.

**Cost.** One bit in a report.

`TestANodeOnAFullDiskEndsTheHold` and `TestASealerThatIsShortOfRoomEndsTheHold` had demanded this loss: they filled the disk with another file. In both, the hold now takes the room that is left.
