# On dense nodes, most transactions and a third of kept writes were late at a load that plain writes bore
State: fixed
Kind: broken promise
Found by: a run of 24 dense nodes
Test: `TestWritesGiveWayToOffersWhenARoundRunsOutOfTimeAndThenGoFirst`, `TestKeptWritesGoFirstAndTheirDateAllowsForNoOthers`, `TestLateRoundsLeaveThePartsAShareOfThePlainWritesWork`, `TestHeldPagesSpareATrialTheDiskUnlessTheyHaveChanged`

**How it showed.** With 1% of plain writes late, 64 to 77% of transactions were, and 29 to 58% of kept writes. Transactions stayed late for minutes after any trouble.

**Cause.** Offers waited behind all of a round's plain writes, and behind two reads of the disk for each shard. A late round then cut the parts to less than their load. A kept shard chose dates that allowed for all the node's work.

**Fix.** [Plain writes give way to both](../offers-first.md). On the same machines 1.5% of plain writes were then late, 1.8% of transactions, and no kept write.

The tests are of the parts. No test of the whole shows it, since it needs slow cores and cold pages. `research/mix` does.
