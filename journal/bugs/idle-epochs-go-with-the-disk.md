# A quiet archive came back from its bucket with a gap
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** Nothing was written for 45 s, and the only archive then lost its disk. It came back without epochs 11 to 30, for good. No record was lost.

**Cause.** Idle epochs waited in the outbox, while the report had already released the hold on them.

**Fix.** [Every epoch is sent at once](quiet-range-shortens-a-recovery.md). The epochs that are in the outbox while a bucket is down still go with the disk, and `archives` shows those as not backed up.

**Test.** `TestIdleEpochsOutlastTheDisk`.

**Cost.** That of the other fix.
