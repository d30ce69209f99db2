# A short disk ended the hold for room that a pin keeps
State: fixed
Kind: lost data
Found by: the authors, while they [measured the hold anew](dead-archive-keeps-disks-full.md)
Test: `TestNodesThatAHoldFillsRefusePutsUntilItEnds`, `TestNoTroubleOfOneMachineEndsAHold`

**How it showed.** An only archive was stopped, and the held epochs replaced 80 MB of a pinned epoch's values. Another file then made the disks short. The hold ended, which freed next to nothing, and the archive had a gap.

**Cause.** The hold's size counted every value that its epochs had replaced, even if a pin kept it too. After a restart or a repair it counted all of a shard's old rows.

**Fix.** Those totals are now only a bound. If the bound would end the hold, the node reads the doubtful shards' rows, and counts those that a fold keeps now and would drop then. [The design](../size-of-the-hold.md) has the other options.

**Cost.** 230 ns for each row in `BenchmarkCountDoubtful`, in the background and for at most a quarter of the time. That is paid only during a hold, with under 8 GiB left, and with a pin or after a restart or repair. The hold then ends later by that time, in which puts may be refused. No format changes.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
