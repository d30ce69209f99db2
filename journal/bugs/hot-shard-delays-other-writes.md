# At the full size, a hot shard's start and its splits delay the writes of other shards
State: open
Kind: broken promise
Found by: the runs of the full size

In [the third run](../full-size.md#the-full-size-on-slower-machines), 50,000 reads a second gave two shards about 160 mirrors among 246 one-core nodes. While those copied, a quarter of all acknowledgements were late.
At two later splits of the hot shards, 23 and 32% were late for 20 s. Nothing was lost.

A mirror shared its core with a hundred other shards. `scripts/beside.sh` [shows it on one machine](../giving-way.md).

**Fixed in part.** [Caches](../caches.md) have replaced mirrors, so a start sends about one copy of the shard, and a split none. A split also no longer keeps a core from the shards behind it.
On twelve one-core nodes, no acknowledgement of another shard was late in eight starts of 50,000 and 150,000 reads a second.

**Test.** `TestASlowSplitHoldsUpNoOtherShard`, and the simulation's tests of caches.

**What is left.** [On sixty half-busy machines](../feeding-caches.md#on-sixty-machines), 50,000 hot reads a second filled the cores, and 10 to 19% of the other writes were late. Most of a read's cost there lay outside the read path, where the gate does not see it.
A crowd of small readers made 22% of the other shards' reads late for a time, and on short cores their writes too.
`TestKnownOneLoadMakesNoOtherLate` has the case, on six nodes, where it may not show.
