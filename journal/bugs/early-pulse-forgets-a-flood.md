# A pulse that went out early could take a flood of reads to be over, and let its readers off for half a second
State: fixed
Kind: broken promise
Found by: the simulation, when another change moved its timing

**How it showed.** `TestAMembersReadersGiveWayUntilTheMirrorsHaveCopied` failed with a frozen mirror for 12 of 30 seeds, though not for the usual one.

**Cause.** A node measures its reads at each pulse, and pulses early when a peer falls silent. So short a sample could have no read in it.

**Fix.** It measures only over a whole interval.

**Test.** The same then passed for all 30. It went with [the pace that it tested](../scheduler.md). `TestAShardOverrunsANodeOnlyIfItsReadsAreMostOfTheWork` still has the early pulse.

**Cost.** None.
