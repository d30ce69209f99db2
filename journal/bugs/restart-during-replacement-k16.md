# A restart while a dead sealer of three was being replaced stopped roots, and the documented way on did not work as written
State: fixed
Kind: hang
Found by: reading the code, and then shown by an independent tester of sealers

**How it showed.** With one sealer dead, another restarted during the `join`. Both `join` commands failed, and no root came.

**Cause.** A sealer of three needs both others' answers, and the dead seat can answer only after the handover.

**Why it takes the operator.** To the sealer that kept running, a peer that restarts looks the same as one that had committed more with the silent third, and has come back with an old disk.
Even a committed handover does not say that the third is dead, since a running sealer can be replaced. Lowering the quorum would lose those entries.

**Fix.** The restarted sealer names the one that it waits for, and `--lost` with that name, on that machine alone, lets it go on; see [the override](override-steps-stop-the-nodes.md). The `join` can then be repeated.
With five sealers no word is needed.

**Test.** `TestARestartWhileADeadSealerIsReplaced`. The case as first shown still stops roots until that step is taken. With it, the `join` ended and roots went on.

**Cost.** Roots stop from the restart until the operator acts.
