# Once a page had grown past 1 MiB, a node read the whole page again for each of its values, so export timed out
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With 200,000 records in four slots, `export` and `audit --full` failed every time, and the nodes read 17 GB for them.

**Cause.** `someValues` ended a group of reads once it had counted 1 MiB, which a large page reaches with its first record.

**Fix.** A group ends only between pages, or at its 4,096 records. Repairs fetch values the same way, and gain too.

**Test.** `TestAGrownPageIsReadOnceForManyOfItsValues`, which read 2.4 GB from a store of 3 MB before. In the original case the export is now whole after 89 MiB of reads, and its control passes.

**Cost.** None.
