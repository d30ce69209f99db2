# A member that missed a split gives nothing of the upper half
State: open
Kind: lost data
Found by: a tester (a model)

**How it shows.** One member is down during a split, another loses its disk, and the third has damage in an old record of the upper half. That half stays without a healthy copy, though the first member had the record.

**Cause.** The first member's lower half is repaired past the split at once. `Store.Clues` looks only at a shard's last range, and nothing keeps the rows beyond it while the upper half is absent.

**A fix** would have clues come from earlier ranges too, and keep a parent from being pruned while the node lacks a half that it is to hold. It has not been tried.

**Test.** `TestAMemberThatWasRepairedPastASplitMendsTheUpperHalf` is expected to fail. It prunes as a node does now, so a fix needs its test in the simulation.
