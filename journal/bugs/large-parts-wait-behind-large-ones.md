# Large transactions wait behind their client's large ones for a dead shard
State: open
Kind: broken promise
Found by: a model that read the journal

**How it shows.** A part of 1 MiB waits for a silent shard. The same client's next large transaction on that node gets no credit, though all its shards work.

**Cause.** A part keeps its credit while it waits for its partners, which is up to four epochs. [Small transactions have credit of their own](large-parts-hold-up-other-transactions.md), but large ones share theirs.

**No fix has been tried.** A node now [hears which parts lack a partner](../turns.md), and could give those up at once while their publisher is out of credit.

**Test.** `TestALargePartThatWaitsHoldsUpNoOtherLargeOne` is expected to fail.
