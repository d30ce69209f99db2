# A shard comes back from an archive without its pinned epochs
State: open
Kind: broken promise
Found by: a tester (a model), in [a recorded run](../unexplained-failures.md#what-else-was-tried)
Test: `TestKnownAShardComesBackFromAnArchiveWithItsPins`

**How it shows.** An epoch is pinned, and a shard then changes and loses all three disks. Its newest cut comes back from an archive, but its pinned cut does not, though the archive has that too.
So the pinned epoch is proven only while that archive is up, and is lost when it expires there. R16 says that each member copies the pinned cuts that it lacks. No answer is wrong, and losing three disks is more than a shard is built to survive without an archive.

**Cause.** Only the repair of the newest cut turns to the archives. `copyPin` in `node/recovery` asks the shard's holders alone, and an archive's retention takes no notice of pins.

**What a fix needs.** `copyPin` could turn to `archivist/rescue` as a repair does. That keeps one wait for each shard, and would need one for each cut. It would have to ask for the pinned epoch itself, since later ones have other cuts.
