# At the full size, a hot shard's first mirrors and its splits delay the writes of other shards
State: open
Kind: broken promise
Found by: the runs of the full size

**It is not fixed.** In [the third run](../full-size.md#the-full-size-on-slower-machines), 50,000 reads a second gave two shards about 160 mirrors among 246 one-core nodes. While those copied, a quarter of all acknowledgements were late.
At two later splits of the hot shards, 23 and 32% were late for 20 s. Nothing was lost.

A mirror shares its core with a hundred other shards. We have not profiled a split, and no smaller test shows its cost.

**What is left.** Mirrors [now come in smaller waves](one-reader-gets-all-mirrors.md), which has not been run at that size. `TestKnownOneLoadMakesNoOtherLate` has the case, on six nodes, where it may not show.
