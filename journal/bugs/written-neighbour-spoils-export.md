# An export did not bring back an unwritten range that had shared a shard with written keys
State: fixed
Kind: lost data
Found by: the model that made merged shards come back

**How it showed.** After an export, a shard was written, absorbed an unwritten one, and split again. The upper half had only exported records, but its parts did not bring it back after a loss of all three replicas.
A split alone could do the same, if writes below it had moved a page's start above it. So could a mix of splits and over 16 merges without any write.

**Cause.** Where that half's pages started depended on records that no part had, or on merges that the sealers no longer listed.

**Fix.** A split or a merge [cuts all pages anew](../pages-of-an-export.md), by the records alone (M7). A shard's pages are then either the export's, or follow from its records.

**Test.** `TestPartsBringBackAnUnwrittenHalfOfAWrittenShard`, `TestM7PartsBringBackEveryShardWhoseOwnKeysAreUnwritten`.

**Cost.** Format 5: one bit in the batch of a split or a merge. The sealers' list of merges has gone. Splits and merges that were made in format 4 keep the old limit.
Each now reads the keys of the whole shard, and the lower half's pages and proofs start cold, as after a repair. In `BenchmarkSplit`, with 360,000 records, a split took 364 ms where it took 162 ms, on a busy machine.
The effect on a running cluster was not measured.
