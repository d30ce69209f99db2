# A restart while a dead sealer of three is being replaced stops roots until the operator names the dead one
State: open
Kind: hang
Found by: reading the code, and then shown by an independent tester of sealers

**How it showed.** With one sealer dead, another restarted during the `join`. Both `join` commands failed, and no root came.

**Cause.** A sealer of three needs both others' answers, and the dead seat can answer only after the handover.

**Why it takes the operator.** To the sealer that kept running, a peer that restarts looks the same as one that had committed more with the silent third, and has come back with an old disk.
Even a committed handover does not say that the third is dead, since a running sealer can be replaced. Lowering the quorum would lose those entries.

**Attempts.** Neither is safe, so neither was built.
- *Let the nodes' roll call stand in for the dead sealer.* Nodes keep only roots. The other two may have committed a pin, a revocation or a handover since the last one, and a
  forgotten handover lets two successions be signed for one place.
- *Record the dead sealer as away,* as is done for [nodes](two-sealers-of-five-restart-and-roots-stop.md). Let A run throughout, B restart, and C be silent. In one run C is dead.
  In another C was cut off, the cut then moved to A, B and C committed, C died, and B came back from an earlier copy. A and B see the same in both. To go on in the first, the
  sealers must forbid B and C to commit in the second, though they are a majority that can talk. That trades this stop for one whenever a partition moves.

Forbidding it only for a seat that is being replaced would cost nothing, but the restart may come before the `join` has committed anything, and an invitation does not say that the sealer is dead.

**What was fixed.** The documented way on did not work as written. The restarted sealer names the one that it waits for, and `--lost` with that name, on that machine alone, lets it go on; see [the override](override-steps-stop-the-nodes.md). The `join` can then be repeated.
With five sealers no word is needed.

**Test.** `TestARestartBesideADeadSealerOfThreeNeedsNoOperator` is expected to fail, and `TestARestartWhileADeadSealerIsReplaced` takes the way on. The case as first shown still stops roots until that step is taken. With it, the `join` ended and roots went on.

**Cost.** Roots stop from the restart until the operator acts.
