# Sealers on old disks signed an epoch a second time, while the only nodes that knew of it were down
State: fixed
Kind: lost data
Found by: reading the code, and then shown by an independent tester of sealers
Test: `TestOldDisksWaitForTheLogThatWasKept`, `TestTwoNodesOfFiveGoOnAndAreWaitedFor`, `TestWhatFewKeepersHaveMarkedOutlastsOneMachine`, `TestASealThatWasNeverCommittedIsNotSigned`, `TestAFirstStartNeedsAFoundingQuorum`, `TestAQuickRollingRestartNeedsNoFounding`, `TestNothingIsSignedOrAmendedWhileTheKeepersAreAway`, `TestNothingIsSealedBeforeAKeeperHasItOnDisk`, `TestANodeWithoutRoomKeepsItsNewestRoot`, `TestANodeWhoseDiskHangsServesNewEpochs`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** With three nodes of five down, a write was acknowledged. The sealers then started from earlier copies of their disks, with those three. The epoch got a second
root, under which the key was proven absent.

**Cause.** The roll call was content with over half of the nodes. If w of N nodes store a root before it is shown, it must hear N−w+1, and w was 0: a node
answered before its WAL had the root, and a stuck one skipped the record.

**Fix.**
- **w is 1** (`node/kept.go`). A node makes an epoch readable, and answers its writes, only once the root is synced to one of two small files, which it overwrites
  in turn and so needs no room. A peer's word that it has done so counts too, so a node with a slow or hung disk goes on serving. A root that a reader asks
  for ahead of the notices is kept first as well.
- **The roll call hears every node** (`sealer/rollcall.go`) that is not [recorded as away](two-sealers-of-five-restart-and-roots-stop.md), and logs the names of the missing. [The override](override-steps-stop-the-nodes.md) names those that are gone, and has no timeout.
- **An old disk may end with a seal that was never committed.** Its election commits that, before any roll call. So until the call has ended a sealer shows only a root that some
  node has shown to it, and a node with another root for that epoch does not count as an answer.

**Keeping the cost down.** A majority of sealers that kept running still settles the call without any node. A sealer used to count for that only after its first seal. The leader now
commits an empty entry when the call ends, and a sealer is not `ready` before it has applied one. So a rolling restart waits for no node, however quick it is.

A first start needs over half of the nodes if these have never run, as any two such sets share a node. Waiting for all would let one machine that is dead on arrival hold up a new registry.

w = 2 would let a full stop pass with one dead node. But a node that is the last one up could then show no new root, and with two of three members down the third must go on serving.
It would also put a round trip before every answer.

**What no fix can cover.** Every node on the old log's roll may have lost the later roots, as when a whole site is restored. (This also named
roots that only newcomers had, which [could be fixed](newcomer-roots-signed-twice.md).) Those that answer then look exactly as if nothing had been sealed. The same goes for founding logs and a majority of nodes that were wiped, or that were cut off between their first
greeting and its answer and never restarted.

**Tests.** `TestOldDisksWaitForTheOnlyNodeThatKnowsBetter`, `TestASealThatWasNeverCommittedIsNotShown`, `TestAFirstStartNeedsMostNodesIfTheyAreNew`, `TestAQuickRollingRestartWaitsForNoNode`,
and in the simulation `TestARootThatNoNodeHasKeptIsNotShown`, `TestANodeWithoutRoomKeepsItsNewestRoot` and `TestANodeWhoseDiskHangsServesWhatItsPeersHaveKept`. In the rerun the sealers signed nothing more.

**Cost.** Availability: after a full stop, or any restart of an only sealer, a node that died with the stop, or in a registry of three nodes any dead one, stops roots until the operator names it. If a node and all its peers cannot write, as on
full copy-on-write disks, they show no new epoch. Speed: one sync of a node's disk before each epoch is readable. Protocol: new fields in `Hello`, `Replicate` and `CheckIn`.
