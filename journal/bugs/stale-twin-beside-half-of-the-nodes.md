# A stale twin of one sealer and an old disk of a second signed an epoch twice
State: fixed
Kind: wrong answer
Found by: reading the code, and then shown in the simulation

**How it showed.** A is cut off and runs on, while a copy of it starts and seals with B. Then the copy stops, and B returns from a disk of before the copy, on A's side of the cut. The two gave
those epochs other roots, while a node that had the first ones was silent. There were three ways, by what had become of C.

| C | Why the nodes were not all asked |
|---|---|
| is dead, and [counts as stopped](restart-during-replacement-k16.md) | A took itself for indispensable, and half of the nodes then sufficed |
| counts as stopped, but was only cut off, and is back | A and C were a majority that had kept running |
| admitted the copy, and then missed its seals | The same: A learnt of the copy, took a new boot, and still counted as having kept running |

The first two came with the fix for that restart. The third is older.

**Cause.** A stale twin is an old disk that has kept running. The roll call went by what a process believed of itself.

**Fix** (`sealer/rollcall.go`). Being indispensable admits a sealer, and no longer shortens the roll call. Being whole belongs to a boot, and ends when its process has to take another.
A check-in vouches only if its sender knows the same boots as the leader.

**Why that holds.** Say that a sealer has *gone back* while the process in its seat lacks what another in that seat did: an old disk, or a stale twin.
- If one has gone back, admission keeps every commit. Whoever admitted its later boot still has that on disk, and tells it.
- If several have, every start still begins a roll call, which ends in one of two ways. Either a majority of whole boots agree on the boots. One of them has signed each root, or has recorded the twin
  that did, since none is admitted without a sealer of each majority; a seat that has gone back has a new boot, which is whole only after an earlier call. Or every node on the roll has answered,
  and one of those has kept a later root if any node has.

Neither step asks whether the third is dead, or who is indispensable.

**What no roll call covers.** All of it takes two sealers that have gone back at once, and none needs an ended boot. [The manual](../../docs/faults.md#copies-of-sealers) states it.
A pin or revocation that no root followed is lost. A root that no node had kept by the call is replaced, and a sealer that holds it may [show it later](unkept-root-is-shown-late.md). And two stale twins of three are [a majority by themselves](copied-majority-signs-twice.md),
which sees no start and calls no roll.

**Attempts.**
- *Half of the nodes* was the first fix. A root is shown once one node has it, so no share short of all will do.
- *Excusing a node whose port is closed.* It may have kept the copy's roots before it stopped.
- *A roll that may shrink to two nodes beside a dead sealer.* The argument would hold. But on three machines the two nodes are copied with their sealers, so this very history would again sign twice, with no operator's word.
- *Nodes that record the sealers' boots*, not built. It needs new durable state on nodes, and fails on three machines for the same reason.
- *A lease on being indispensable*, not built. It would have to outlast the longest restart of B, and each plain restart would have to wait that long.
- *Ending no boots at all* closes only the first two ways, and stops roots at every restart beside a dead sealer.

**Tests.** Those of `sealer/staletwin_test.go`: one for each way, and `TestRandomTwinsGiveNoEpochTwoRoots`. `sealer/goneback_test.go` has one for each way to two roots that the manual names.

**Cost.** Beside a dead sealer of three, a restart of a second waits for every node on the roll, which [stops a registry of three machines](restart-waits-for-a-dead-machines-node.md).
A sealer that has had to take a new boot is not `ready` until the next commit. A check-in carries the boots.
