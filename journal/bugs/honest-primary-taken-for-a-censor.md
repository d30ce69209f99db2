# Both backups took an honest primary for a censor
State: fixed
Kind: broken promise
Found by: the second run of the full size
Test: `TestAPrimaryInTroubleIsNotTakenForACensor`, in the simulation

**How it showed.** Once, under load during [the faults](../full-size.md#the-second-faults). It cost a failover, and the node was handed no shard back for an hour.
An independent tester's 3,847 [appeals](../appeals.md), in overload too, did not repeat it.

**Cause.** A backup counted all the time since it had taken the appeal, whatever had happened meanwhile. The simulation showed three ways, each at its first try.
The run's logs do not say which it was.

- The primary is paused or down, and the sealers take over 8 s to replace it.
- The backups are behind with their own computing. They pass nothing on meanwhile, and complain at the moment when they first do.
- All three are overloaded, and a new generation goes to the same primary. That drops its batches, and did not restart the time.

**Fix.** Each generation starts from nothing. An epoch counts only if the backup passed the write on at its start, saw no sign of failure in the primary, and the shard was not stalled on an older batch.
Each of those signs brings an ordinary complaint, so a censor that feigns one still loses the shard, though not for an hour.

**Found on the way.** A backup refused or dropped an appeal once the ids of its epoch had left memory, which on a busy shard is after 6 to 22 epochs. A censor that kept silent could outlast that.
The backup now recalls them (`TestAWriteIsAppealedAfterItsEpochsIDsHaveLeftMemory`).

**It showed again after those fixes.** In [the third run of the full size](../full-size.md#the-full-size-on-slower-machines), 25 s after the load began, the backups of two shards accused one honest primary.
That node was a member of a shard that had just turned hot.

**Second cause.** Time alone still convicted. The simulation showed three more ways, and the run's logs do not say which it was: the appeal is lost on its way, its check waits behind other jobs while later writes pass it,
or all three members are too slow to make an offer.

**Second fix.** A censor is one that had three cuts of later work sealed without the appeal. Any other lateness costs at most that one shard, and only as [the failover rule](../succession.md) allows. A primary checks an appeal ahead of other jobs,
and time behind an overdue batch does not count for a transaction either. `TestAPrimaryThatSealedNoLaterWorkKeepsItsOtherShards`, `TestABusyPrimaryOrdersAnAppealBeforeLaterWrites` and
`TestNoPrimaryIsBannedForOffersThatAllAreTooSlowToMake` fail without it. It needs format 5. Speed was not measured, and the full size was not run again.
