# An import can take nodes so far past memory_full that none starts again with the same --memory
State: fixed
Kind: crash
Found by: an independent tester of the shards

**How it showed.** Three nodes of 128 MiB took an import until they refused puts, and went on serving. After a restart all three exited and asked for 160 MiB.

**Cause.** `reviewFit` weighed sealed state once an epoch, and nothing bounded what the writes under way would add. `checkStoredFit` allowed only an eighth more at a start.

**Fix.** A node notes its limit in `data/memory`. A start refuses a store only if that limit was over an eighth higher and the shards do not fit. Otherwise the node starts, refuses puts and takes deletes.
The weighing runs at each review, on the newest applied versions. Near the limit the window narrows to the inserts that would still fit. With two records a page, nodes whose limit is about 42,000 pages stopped at 43,700, and before at 63,400.

**Options.** Weighing more often was not enough alone: 58,900 pages. A larger allowance at a start cannot cover repairs and splits. To count every unapplied write as an insert would refuse overwrites that fit.
Dropping the check would have a node with a lowered budget killed, where it now names one that works.

**Cost.** Near the limit, registries with very small pages take writes more slowly. A lowered budget is checked without [large pages](grown-pages-pass-memory.md), whose sizes a start does not know yet.

**Test.** `TestANodeStartsAgainOnWhatItAcceptedAndTakesDeletes`, `TestOnlyALoweredLimitKeepsANodeFromStarting` and `TestTheWindowNarrowsOnlyWhereItsInsertsCouldPassTheLimit`. The tester's script and its control pass.
