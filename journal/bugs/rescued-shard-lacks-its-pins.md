# A shard came back from an archive without its pinned epochs
State: fixed
Kind: broken promise
Found by: a tester (a model), in [a recorded run](../unexplained-failures.md#what-else-was-tried)
Test: `TestShardsComeBackFromAnArchiveWithTheirPins`, `TestAShardWhoseMachinesAreGoneMovesToOthersFromAnArchive`

**How it showed.** An epoch was pinned, and a shard then changed and lost all three disks. Its newest cut came back from an archive, but its pinned cut did not, though the archive had that too.
So the pinned epoch was proven only while that archive was up, and was lost when it expired there.

**Cause.** Only the repair of the newest cut turned to the archives. `copyPin` in `node/recovery` asked the shard's holders alone.

**Fix.** A pinned cut that the holders have failed to give for about two seconds is [asked of the archives](../rescue-from-archives.md#pins), however it was lost.
A pin that is older than the archives' retention has only the nodes' three copies.
