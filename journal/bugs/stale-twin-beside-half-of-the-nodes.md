# Beside a dead sealer of three, a stale twin of the second and an old disk of the third sign an epoch twice
State: open
Kind: wrong answer
Found by: reading the code, and then shown in the simulation

**How it shows.** C is dead and [counts as stopped](restart-during-replacement-k16.md). A is cut off and runs on, while a copy of it starts and seals with B. Then the copy stops, and B returns from a disk
of before the copy, on A's side of the cut. A admits B, and the two give those epochs other roots. A node that has one of the first roots stops them, but only if they hear it in time.

**Cause.** A takes itself for indispensable, and only B's lost state knew better. To both this looks like a plain restart of B, so only nodes can tell. They were not waited for, since a full roll call
would wait for the node on C's machine.

**What is fixed.** A sealer that was admitted by one other no longer counts as having kept running. The leader calls the roll, and goes on once half of its nodes have shown no later epoch. Both the copy's start and
B's need that. In a registry of three machines with one dead, that is every node that is left.

**What is left.** It still happens if half of the nodes have missed all the copy's roots, and every node that has one is silent. A pin or revocation that no root followed can be lost with fewer.

**Attempts.**
- *The full roll call.* The copy then does not seal at all without the nodes that were cut off. But at least three nodes stay on the roll, so three machines never get past a dead one, and all six cases of
  `TestTwoSealersRestartInTurnBesideADeadThird` fail.
- *That, with a roll that may shrink to two nodes or half while a sealer is silent.* One case of the six still fails: a node is excused only two seals after it was missed, which is later than its sealer counts as
  stopped. By the code, any node that dies in those seconds before a plain restart would also stop roots until the operator names it.
- *A lease on being indispensable*, not built. It would have to outlast the longest restart of B, and each copy would have to wait that long, as would each plain restart, which looks the same.
- *Nodes that record the sealers' boots*, not built. Any two majorities of nodes would then share one that knows of the copy. It needs new durable state on nodes, and fails if their disks were copied with the sealers'.

**Tests.** `TestAStaleTwinAndAnOldDiskWaitForHalfOfTheNodes` for what is fixed. `TestAStaleTwinBesideHalfOfTheNodesShowsNoSecondRoot` is expected to fail.

**Cost.** Beside a dead sealer of three, roots resume after a second's restart only once half of the nodes are up or the rest are named with `--lost`, and at least a second after those have answered.
