# At the full size, a hot shard's start and its splits delay the writes of other shards
State: open
Kind: broken promise
Found by: the runs of the full size

In [the third run](../full-size.md#the-full-size-on-slower-machines), 50,000 reads a second gave two shards about 160 mirrors among 246 one-core nodes. While those copied, a quarter of all acknowledgements were late.
At two later splits of the hot shards, 23 and 32% were late for 20 s. Nothing was lost.

A mirror shared its core with a hundred other shards. `scripts/beside.sh` [shows it on one machine](../giving-way.md).

**Cause.** First it was the mirrors' copies. With [caches](../caches.md), it was hot reads that fell back on the members and filled their cores.

**Fixed in part.** A start sends one copy of the shard, and a split next to none. [Reads wait for their cache](../turning-hot.md), and a member that is behind with its writes serves none of them.
With members at 30% of a core, no acknowledgement of another shard was late in three starts of 50,000 reads a second. The old program had 1.3, 0.02 and 4% late in their worst 2 s. At the full size about 0.7% were late beside the hot shard, and 0.2% before it. That is within the limit, though one stretch of 2 s had 1.05%.

**What is left.** In a later run there, with the hot keys in four shards that had the same members, 1% were late and some refused, and a member and two other nodes lost their primaries. The gate charges a cached read a third to a fifth of its cost,
and [making up for that by the jobs' lag](../turning-hot.md#at-the-full-size) failed.

On 24 dense nodes that were three quarters taken, 5,000 hot reads a second still made about 2% of the other writes late, and 12% while caches went and came again. [Following the pages](../stalling-caches.md#doubts) took 3% of every core there.
Shards with so few reads now get no caches, and those that do no longer lose them while their flood lasts. That has not been run on those nodes.

Test: `TestHotReadsLeaveTheJobsTheirShareWhateverTheyAreCharged` shows the gate's part. What is fixed has `TestReadsThatCachesKeepDoNotFallOnTheMembers`, `TestAMemberThatIsBehindWithItsCachesRefusesItsOwnReaders`, `TestTheNewHomesOfASplitTakeTheirPagesFromTheFormerOnes` and `TestASlowSplitHoldsUpNoOtherShard`.

**What a lack of cores still does.** Splitting a full shard takes each member about 0.4 CPU-seconds, hot or not. With members at 15% of a core, 2.5 and 2.4% of the other acknowledgements were late for 2 s beside a split that nobody read, and 2.4 and 4.8% beside a hot one.
On a machine without IFMA that lost a third of its time to its host, up to 2.8% were late at a start, and 7% at a split.
