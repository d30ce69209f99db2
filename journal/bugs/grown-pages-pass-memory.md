# When pages grow for want of shard numbers, nodes pass their memory budget by more and more
State: open
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** Nodes of 128 MiB with one shard of four slots took every put of 50,000 long keys, and reached 215 MiB.

**Cause.** `Node.weigh` counted 320 bytes for a page of any size, while whatever works on a page holds a few copies of it. A batch read 64 pages at once, and so could each of several reads: with 30,000 records, reads alone took a node from 134 to 218 MiB.

**Fix.** The store notes the size of each page over 64 KiB. The weighing counts three copies of the largest for each core, and one more, so puts are refused with `memory_full` in time.
A batch takes large pages a megabyte at a time, into buffers made once. Reads of them share the read path's memory, and a page larger than that path's cache is not kept.
The script's nodes now stop at 25,000 to 30,000 records, and peaked at 125 MiB. With short keys, or four such shards, the peak under writes, reads, a restart and a wipe was 131 MiB.

**Options.** A shard's totals cannot give a page's size, since they include values, and a page may have three times the mean. Two copies for each core, with buffers that grew by appending, let four shards reach 145 MiB.

**Cost.** Puts are refused once one page has about 8 MiB for each 128 MiB of budget, and sooner with several such shards. While a node has a page over 700 KiB, fewer of its reads run at once, in any shard.

**Test.** `TestLargePagesCountAgainstTheLimit`, `TestTheLargestPageIsKnownAsItGrowsAndShrinks`, `TestABatchReadsFewLargePagesAtOnce` and `TestReadsOfLargePagesShareTheirMemory`. The tester's script and its control pass.

**What is left.** On bcc03b26 the script [reached 143 MiB](three-old-scripts-fail-at-times.md). A budget is measured after each collection and reserved by nobody, so [a starved node](starved-node-passes-its-budget.md) passes it too, and machines [probably ran out of memory](../memory.md) at the full size. `TestKnownGrownPagesKeepToTheBudget` shows it at times.
