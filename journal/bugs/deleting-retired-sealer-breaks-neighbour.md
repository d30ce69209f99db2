# Deleting a retired sealer's folder, as told, took the opening key from another sealer on that machine, which then never started
State: fixed
Kind: crash
Found by: an independent tester of the operator's tools

**How it showed.** `start sealer-2: mkdir .../key: file exists`, at every start.

**Cause.** `init` made the `key` of a sealer on the first sealer's machine a symbolic link into that one's folder.

**Fix.** Such a sealer gets a folder of its own, with hard links to the slices. In folders of earlier releases, a link to a neighbour that is gone is removed at the start, and the key is fetched
again. Any other link is left, since it may lead to a volume that is not mounted yet.

**Test.** `TestASealerNeedsNoNeighboursFolder`. The original case and its control pass.

**Cost.** A copy that does not keep hard links has the key twice.
