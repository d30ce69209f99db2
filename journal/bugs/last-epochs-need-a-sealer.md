# While no sealer is up, the last epochs may not be provable
State: open
Kind: broken promise
Found by: the authors, by reading

**How it shows.** No node proves a shard at an epoch whose notice reached none of its members. After a power cut, the last half minute's openings and hashes of the root log were missing too. All is well once a sealer is back.

**Cause.** Only the sealers have such a notice, [as the design notes](../reads-without-sealers.md#what-remains). Nodes wrote the openings and hashes, but as a cache that they never synced.

**What is fixed.** Those files are now synced as they are written, which is normally within a second of the notice. The newest notice is in the WAL.

**What is left, and why.** A shard's opening depends on the commitments of all shards, which only the sealers gather. If no notice arrived, no member has it, and in the test no node even has the signed root.
Showing a root only once every shard has confirmed its opening would prevent that, but one shard that is down would then stop all roots. [The argument](../look-alikes.md#the-last-epoch-without-sealers) also has the price of the one way out.

**Tests.** `TestWithoutSealersAFreshClientGetsTheMapAndThePast` failed after a power cut without the fix. `TestWithoutSealersTheLastEpochIsProvenThoughItsNoticesWereLost` is expected to fail.
Seed 3100693 of `TestHistorySeeds` fails on 1bd61110, and its story suggests the same cause. The last notice reached only a former holder. An emptied member learns of that epoch, cannot copy it
from members that are still at the one before, and refuses to serve the latest epoch.

**Cost.** Four more fsyncs in each epoch on each node, for which no read or write waits. Their effect on the disk's other work was not measured.
