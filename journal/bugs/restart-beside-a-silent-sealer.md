# While the machine of one sealer of three is silent, a restart of a second stops roots until the operator names the first
State: fixed
Kind: hang
Found by: reading the code; it is what is left of [the restart during a replacement](restart-during-replacement-k16.md)

**How it showed.** C's machine loses power, and no successor has been invited. B restarts with its disk whole, and waits for C. It is the same if B restarts within 3 s of C's end.

**Why the sealers alone cannot settle it.** Take two histories, which begin alike: C falls silent, and A and B go on for any length of time.

| | First | Second |
|---|---|---|
| C | has lost power | was only cut off |
| Then | B is killed | B's disk is copied, and the cut moves from C to A. B and C commit a revocation, and confirm it. C loses power, and B is killed |
| B starts | from its disk | from the copy, and the cut heals |

A has seen the same in both: C silent, then B silent, then B's poll. B has the same disk. The nodes have the same roots, since no seal came between. So whatever lets A and B go on in the first history loses the
revocation in the second, or with a seal in its place signs an epoch twice. The only way out is that B and C do not commit in the second, though they are two whole sealers that can talk and never restarted.
One of the two pairs must wait.

**Attempts.**
- *End the boot of any sealer that is silent for long.* The mechanism is there, and it is safe. It was tried, and moves the stop to the second history: `TestASealerThatIsOnlyCutOffGoesOnWithEitherOfTheOthers` fails.
  So a boot is ended only on evidence that giving it up costs nothing.
- *Ask the nodes for their roots.* They know nothing of the revocation. Confirming it only after a later root is kept would mend that, but C may hold a signed root that no node has yet, and show it after they have answered.
- *Have the nodes hold the decision.* B and C would record on most nodes that they go on without A, and A and B would ask most nodes before going on without C. That would serve both histories, but it is a second
  consensus, with its own restarts and old disks, on which elections would depend. It was not built.
- *Mark a clean stop on the disk.* That covers no crash, and processes have no other way to stop.

**Cost.** Roots stop from the restart until the operator acts.

**Fix.** The nodes now hold the decision after all. The [keepers](../keepers.md) have marked the revocation in the second history, and not in the first, so A and B can tell the two apart.

**Tests.** `TestTwoSealersRestartInTurnBesideADeadMachine`, and on real processes `TestRestartsBesideASilentMachineNeedNoOperator`.
