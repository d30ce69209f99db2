# Bursts of writes keep a small hold from ending before it has filled a disk
State: open
Kind: broken promise
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestTheHoldEndsIfItFillsADiskInBursts`

**How it shows.** An archive is down, and a node has 300 KiB left before it is short of disk. Its writes come in bursts, half a beat or more apart. The hold is what fills the disk, so [it should end](../../docs/archives.md#the-hold), but it goes on.
Of 16 simulated mixes of beats, room and pauses, it ended in 9. Before [the fixed schedule of seals](../seal-schedule.md) it ended in all 16. A hold of over 32 MiB ends by another rule.

**Cause.** The leader's gauge starts again whenever the hold has grown by less than a third of the room that has gone. A node reports its free bytes less twice those that it has accepted and not yet stored.
So a measurement during a burst shows 58 KiB gone, while the hold has yet to grow by its 17 KiB.

**What a fix needs.** `hold.Survey.FreeBytes` should be the free bytes that `Room.Measure` finds, without that deduction. With this change all 16 mixes passed, and so did the simulation's `TestTheHoldEnds` tests. No other test was run with it.
