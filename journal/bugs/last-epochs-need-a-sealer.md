# While no sealer is up, the last epochs may not be provable
State: open
Kind: broken promise
Found by: the authors, by reading

**How it shows.** No node proves a shard at an epoch whose notice reached none of its members. After a power cut, the last half minute's openings and hashes of the root log may be missing too. All is well once a sealer is back.

**Cause.** Only the sealers have those, [as the design notes](../reads-without-sealers.md#what-remains). No fix has been tried.

**Test.** `TestWithoutSealersTheLastEpochIsProvenThoughItsNoticesWereLost` is expected to fail.
