# A sealer with an old disk was ready before it had fetched the root log, so restoring the machines in turn lost old signed roots
State: fixed
Kind: lost data
Found by: an independent tester of the sealers

**How it showed.** Each of three sealers returned from its first folder, after the one before was `ready`. Afterwards none of ten old roots was served.

**Cause.** Readiness was a flag, set for good by any round of backfill that fetched nothing. That was also true of a round that ran before the
leader's snapshot was archived, and of one whose calls all failed. Nothing that a round fetched was synced until the log was next compacted.

**Fix.** `Sealer.Unready` is computed, from these parts.

- The sealer knows a leader, has applied an entry since its start, and has not lacked for 4 s an epoch that another has.
- A survey of the archive has reached the last epoch that came by snapshot, and has been synced. It starts at epoch 0 in every boot.
- Whatever is missing counts against it until every other sealer has answered that it lacks that too. A failed call or read is no such answer.
- Its share of the opening key is whole in the same sense.

After a failed fsync the system keeps showing bytes that it will never write. The file `whole` therefore now marks how far the root log is synced,
is lowered before anything below it is mended, and what a new process reads beyond it is written again. Dropping the cache at the start would do on Linux
alone, and could not be simulated.

The same mistake was in the shard tables: one failed read, also for lack of descriptors, marked a table as gone until the next restart. Each read now tries the disk.

**Test.** `TestSealerIsNotReadyBeforeItHasTheRootLog`, `TestReadySealerHoldsTheRootLogDurably`, `TestRootsWhoseSyncFailedAreWrittenAgain`,
`TestFailedReadOfTheArchiveIsNotAbsence`. On the real programs all ten roots are now served.

**Cost.** Each start reads the whole root log before the sealer is ready: 320 bytes an epoch with three sealers, or 5 GB for a year. It votes and signs
meanwhile. Three more fsyncs an epoch on each sealer, off the path of a seal. Sealers' replies of old roots have more fields. No stored format changed.
