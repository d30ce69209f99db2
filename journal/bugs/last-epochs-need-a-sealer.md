# While no sealer is up, the last epochs may not be provable
State: limit
Kind: broken promise
Found by: the authors, by reading

**The limit.** While no sealer is up, a shard is proven up to the last epoch of which a member heard. Later ones are refused. Acknowledged writes stay provable, since their primary had the notice.

**How it shows.** No node proves a shard at an epoch whose notice reached none of its members. After a power cut, the last half minute's openings and hashes of the root log were missing too. All is well once a sealer is back.

**Cause.** Only the sealers have such a notice, [as the design says](../reads-without-sealers.md#what-remains). Nodes wrote the openings and hashes, but as a cache that they never synced.

**What is fixed.** Those files are now synced as they are written, which is normally within a second of the notice. The newest notice is in the WAL.
Later they came to be written [many epochs at once](../quiet-nodes.md), and a start takes the rest from the notices in the WAL. A [dormant node](../../docs/protocol.md#without-sealers) logs only one notice in 32 beats.

**What is left, and why.** A shard's opening depends on the commitments of all shards, which only the sealers gather. If no notice arrived, no member has it, and in the test no node even has the signed root.
Showing a root only once every shard has confirmed its opening would prevent that, but one shard that is down would then stop all roots. [The argument](../look-alikes.md#the-last-epoch-without-sealers) also has the price of the one way out.

**Tests.** `TestWithoutSealersAFreshClientGetsTheMapAndThePast` failed after a power cut without the fix. `TestWithoutSealersAShardIsProvenUpToTheLastEpochThatAMemberHeardOf` requires the limit, and that it ends with the sealers' return.

Seed 3100693 of `TestHistorySeeds` fails on 1bd61110 and be1ed298 for the same cause. The notice of epoch 51 reached only a former holder of one shard. A member that has started without sealers serves epoch 50 at first,
then hears of 51, and cannot copy that cut from the two members that are still at 50. It refuses the latest epoch, which those two go on serving.
We had it answer at the epoch before, as a late replica does. That failed too: it keeps only the newest notice of each shard, and so has lost the opening of epoch 50.
Members could also hand out a version that they have computed but not seen sealed. That was not built, since it fails for a cut with parts of transactions, which are applied only after the notice.

**Cost.** At first four more fsyncs in each epoch on each node, for which no read or write waited.
