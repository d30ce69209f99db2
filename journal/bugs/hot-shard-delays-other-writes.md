# At the full size, a hot shard's first mirrors and its splits delay the writes of other shards
State: open
Kind: broken promise
Found by: the runs of the full size

**It is not fixed.** In [the third run](../full-size.md#the-full-size-on-slower-machines), 50,000 reads a second gave two shards about 160 mirrors among 246 one-core nodes. While those copied, a quarter of all acknowledgements were late.
At two later splits of the hot shards, 23 and 32% were late for 20 s. Nothing was lost.

A mirror shares its core with a hundred other shards. `scripts/beside.sh` [shows it on one machine](../giving-way.md).

**Fixed in part.** A mirror's copy and batches give way to its node's own, and a split no longer keeps a core from the shards behind it. In the simulation a write to another shard had waited three epochs for one.

**Test.** `TestASlowSplitHoldsUpNoOtherShard` and `TestEveryPieceOfACopyGivesWay`.

**Cost.** On a busy node a mirror's copy may wait 125 ms for each megabyte. What that adds to the relief was not measured.

**What is left.** Ten of twelve runs of that script still had 6 to 91% of the acknowledgements late in their worst 4 s. Mirrors [now come in smaller waves](one-reader-gets-all-mirrors.md), which has not been run at that size. `TestKnownOneLoadMakesNoOtherLate` has the case, on six nodes, where it may not show.
