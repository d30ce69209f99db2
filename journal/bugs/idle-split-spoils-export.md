# An export could not bring a lost shard back once that had split, though nothing was written since
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** An import, an export, and 16 s in which the sealers split the overfilled shard. After a loss of all disks, four of five shards stayed down, and the log blamed the part.

**Cause.** A part was found by the shard's number, and its pages were offered as they were.

**Fix.** A shard without a part of its own takes the one that covers its range. The stand-in cuts that part's pages to the range, numbers the slots as a split does, and
computes the digests anew. Any number of splits gives the same result as one, and the repair still checks it against the sealed commitment.

**Test.** `TestAPartBringsBackTheShardsThatHaveSplitOffSince`. In the first case every record now comes back.

**Cost.** Such a shard reads the header of each part, at most once a minute. It cannot help one whose range was written between the export and the split.
