# An export could not bring a lost shard back once that had merged, though nothing was written since
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools, which is a model

**How it showed.** Records were deleted, an export was taken, and the sealers merged the idle shards. After a loss of all disks the merged shard stayed down, and the log blamed the part.
That was so even if the absorbed shard was empty, which the manual promised would work.

**Cause.** Only the part with the shard's first key was offered, and only splits were retraced. Its last page was read past the part's end.

**Fix.** The node reads as many parts as the range needs, and [retraces](../pages-of-an-export.md) merges with the store's own rule for cutting pages. From format 5, a merge cuts all pages by the records alone (M7).

**Test.** `TestM7PartsBringShardsBackAfterAnySplitsAndMerges`, `TestAPartAloneBringsBackAShardThatHasAbsorbedEmptiedOnes` and `TestAMergedShardIsNotBroughtBackWithoutAllItsRecords`.

**Cost.** A node checks up to one arrangement for each part in the range, and three more. The time was not measured.
