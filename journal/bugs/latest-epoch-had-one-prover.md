# After three overlapping faults, only one node proved some shards at the latest epoch
State: not reproduced
Kind: broken promise
Found by: a tester's checker (written by a model)

**How it showed.** In one recorded run of 46ff91bf, one node of five was wiped while a second's disk hung and a third was paused for 11 s. About five seconds after the pause, seven reads of 94 shards at the latest epoch found one prover each.
The other nodes said `not_held`. No answer was wrong, and nothing was lost. The run's record was not kept.

**A guess at the cause.** Those shards' last cuts were on the wiped node and one other, and the repairs brought later cuts. That would be a [scarce epoch](../../docs/copies.md), which is copied within some epochs.
The checker excuses only disks that were lost after an epoch, and here the loss came before it. This was not confirmed.

**The search.** Four minutes of such rounds showed nothing, on that commit or on 19cbca4c. Nor did the same seed's run on 5602f19d, though its faults hit other nodes.
