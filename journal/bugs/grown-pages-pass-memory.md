# When pages grow for want of shard numbers, nodes pass their memory budget by more and more
State: open
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** Nodes of 128 MiB with one shard of four slots took every put of 50,000 long keys, and reached 215 MiB.

**Cause.** Each batch reads, copies and hashes its pages whole, and `Node.weigh` counts 320 bytes for a page of any size.

**What is left.** No fix has been tried. The weighing must count a page's bytes, so that puts are refused with `memory_full` in time.

**Test.** The tester's script, among the known issues.
