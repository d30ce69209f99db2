# A second recovery ends a live first one that has moved to other machines
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestASecondRecoveryFindsTheFirstOnOtherMachines`

**How it showed.** A registry was recovered to other addresses, and took writes. Before it had an archive, a script recovered it again with the kept config, and exited with 0.
Those writes were declared lost, and the first cluster went on acknowledging more.

**Cause.** A recovery knew a live cluster only by the config's seeds, or by a backup that grew.

**Fix.** Each recovery stores its seeds beside the hand-over, signed by its first sealer. The next looks at those too, and shows them its hand-over.
A warning for every log whose seats were claimed would also have stopped scripts after a cluster that had really died. A note in the keys' files would miss scripts that fetch a fresh copy of them.

**Cost.** One more object, and 5 s for each look at seeds that are dead. Seeds that cannot be reached still look like [an old cluster that nothing tells](untold-old-cluster-acknowledges.md).
