# Bursts of writes kept a small hold from ending before it had filled a disk
State: fixed
Kind: broken promise
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestNodesThatAHoldFillsRefusePutsUntilItEnds`, `TestNoTroubleOfOneMachineEndsAHold`

**How it showed.** An archive was down, and a node had 300 KiB left before it was short of disk. Its writes came in bursts, half a beat or more apart. The hold was what filled the disk, so [it should have ended](../../docs/archives.md#the-hold), but it went on.
Of 16 simulated mixes of beats, room and pauses, it ended in 9. At commit 8a6c371e it ended in all 16. A hold of over 32 MiB ends by another rule.

**Cause.** The leader's gauge starts again whenever the hold has grown by less than a third of the room that has gone. A node reported its free bytes less twice those that it had accepted and not yet stored.
So a measurement during a burst showed 58 KiB gone, while the hold had yet to grow by its 17 KiB. The first guess, that light nodes commit too seldom, was wrong: with a commit in every epoch it ended in only 4.

**Fix.** The gauge gets the free bytes without that deduction. The margins still have it. The hold then ended in all 16.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
