# A lone write stays with a primary that is cut off from its peers for 5 s or more after the failover, and can be refused
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** One node was cut off from the other processes, but not from clients. Its shards failed over within two seconds, and busy clients went on writing to them. In a recorded run, a client that was made for
one write made 18 attempts and ended with `no_quorum` after 10 s. So did one `put` of 400 in a second run, with exit code 4. More often a few took 7 to 12 s. If clients could not reach the node either, none took over 3.4 s.
[The manual](../../docs/faults.md) says that such shards get new primaries, and that clients send their writes again.

**Cause.** The node answers `no_quorum` at once. `writer.settle` (`client/writer.go`) asks the backups for the map only after `Unreachable` or `NotPrimary`, and `watch` sees no write that waits for its retry.
That leaves `doubtRoutes`, after `suspectMapAfter`, 5 s. It asks any seed, which may be the node that is cut off, and then not again for 3 s. The Node.js publisher was not tried.

**Fix.** The backups are asked after `NoQuorum` too. With that alone the script still failed: the node's stream kept naming a version of the map that it could not give,
and each such frame took the client's one turn to fetch the map. So asking the backups has a turn of its own (`router.failover`).

**What is left.** After 5 s `doubtRoutes` may still take the older map from the node that is cut off. In a trace that cost the write one more attempt, since the backups are then asked at once.
Preferring a newer map, or asking last a node that said `no_quorum`, would let a false map choose its successor.

**Test.** `TestAWriteLeavesAPrimaryThatIsCutOffFromItsPeers`, with a case for each cause. The tester's script now passes.

**Cost.** While a shard has no quorum, a client that writes to it asks for changes of the map up to 20 times a second.
