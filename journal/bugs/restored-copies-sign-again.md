# Restored copies of all the disks that had the last epochs, or a false `--lost`, can give an epoch two roots
State: limit
Kind: wrong answer
Found by: reading the code, and then shown in the simulation; it is what is left of [the fork beside an emptied node](old-sealers-and-one-empty-node-fork.md)

**The limit.** Lost disks never give an epoch two roots: the sealers wait for the operator. Restored copies can, if they replace all sealers and every keeper that had the last epochs, or if `--lost` is given beside restored sealers.

**Why nothing can fix it.** Old disks in every place that the last epochs reached are exactly the disks of an earlier power cut, after which roots must resume. The operator's word is asked for just where no process can know.
Stopping the roots with two nodes of three or four down would raise the number of old disks that it takes by one, and would break the promise that roots go on while a shard can take writes.

**The default.** No start goes on beside keepers that have visibly forgotten, and `--lost` is never implied.

**Tests.** `TestAllSealersAndOneNodeGoBackAtEachSize` requires that just these four of its 27 histories fork. `TestOldDisksSignAgainIfAFoundingQuorumHasGoneBackToo` and `TestNewerDisksSealNothingBesideASecondRoot` show what follows.
