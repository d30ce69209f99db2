# Anonymous range reads of one shard took over half of the other shards' writes
State: fixed
Kind: broken promise
Found by: an independent tester of the manual

**How it showed.** Beside 500 readers of ranges, three one-core nodes sealed 11,500 to 14,400 of 28,000 writes a second, with a p99 of 12 to 15 s.

**Cause.** Readers were paced by the number of their requests, and never below 2,000 a second for each core. That many ranges take half a core.

**Fix.** A range, a list of pages and a diff count as one more read for every 16 records and every 16 KiB (`Service.charge`), both when a flood is measured and when it is paced.
The figure is from the tester's rates, at which 100 records cost four to five reads of a key. Timing each turn was rejected: under a flood that measures the wait for a core, and a
simulation could not repeat it. Mirrors are still granted by the number of reads.

**Test.** `TestARangeIsPacedByItsRecords`. In the original case 24,519 writes a second are now sealed, with a p99 of 2.7 s, beside 6,918 ranges a second. Its control passes.

**Cost.** Ranges are slowed sooner while writes wait.

**Since then** that pace and its test have gone. [The scheduler](../scheduler.md) charges each read by its CPU time, which `TestReadsKeepTheirShareWhileJobsAreBehind` tests. The original case has not been run with it.
