# A short disk ends the hold for room that a pin keeps
State: open
Kind: lost data
Found by: the authors, while they [measured the hold anew](dead-archive-keeps-disks-full.md)
Test: `TestTheHoldEndsIfThatGivesShortDisksTheirRoomBack`, in its case "a pin has the values too"

**How it shows.** Every archive of some keys is down, a disk is short, and the held epochs have replaced values of a pinned epoch. The hold ends, so the archive gets a gap, though that frees too little room.

**Cause.** The hold's size counts every value that its epochs replaced, even if a pin keeps it too. By reading, so do all of a shard's old rows after a restart or a repair.

**What a fix needs.** The store must know at which step each replaced value was written, and keep those totals across restarts. That has not been tried.
