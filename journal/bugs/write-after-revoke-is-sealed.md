# `revoke` returned while no node had heard of it, and a write that began afterwards was sealed
State: fixed
Kind: security
Found by: an independent tester of earlier leads

**How it showed.** Notices reached the nodes 10 s late, and sealing paused just after the revocation. `revoke` exited with 0 after 9 s, and a later `put` was proven present.

**Cause.** The sealer gave up waiting for the nodes after an epoch and 7 s, trusting that a node without the revocation had had no notice for that long. Late notices keep a node taking writes.

**Fix.** It returns when every node that is up or leads a shard has the epoch. Failing that, it also needs the sealers to have passed the epoch from which they seal no batch
that was judged without the revocation. Interim seals could stretch that span, so the leader now has a fixed bound for it, `State.JudgedFrom`. Waiting for all nodes alone would
let one dead primary of a shard without a quorum block every `revoke`.

**Test.** `TestRevokeSucceedsOnlyOnceItHolds`, `TestNothingJudgedBeforeARevocationIsSealedLate`. On the real programs the write is now proven absent.

**Cost.** `revoke` fails, and must be repeated, while a node is unaware and sealing is stopped. One binary search for each seal.

**With keepers.** The original script delays all that the sealers send to nodes by 10 s, and needs the revocation to be confirmed meanwhile. An entry now
waits for nodes, so `revoke` exits with 1 instead, and says that it may still take effect. Repeated after the delay, it succeeds, and the write is proven absent.
