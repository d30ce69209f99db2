# Two archives on one machine counted as two copies
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestTwoArchivesOnOneHostAreOneCopy`, `TestAnArchiveKeepsADomainThatItShares`, `TestTheUpgradeUnitesTheArchivesOfAHost`

**How it showed.** A lone archive was readdressed to a node's machine, and a second one joined there. While a third was down, `ready` let that machine have a new disk, and the epochs that only it had were lost.

**Cause.** The first kept its own failure domain, and the second got the node's. Copies are counted by domain.

**Fix.** After each request that moves processes, the archives on a host take the domain of its nodes and sealers, or else of its oldest archive. The upgrade does the same once. A move is refused if the archive's own domain has other hosts.

To give only a joining archive the domain of its neighbour would have left registries that already have such a pair, and the archive apart from its machine's node.
To refuse the move would stop [a machine that moves one process at a time](readdress-refuses-a-machine-with-an-archive.md).

**Cost.** An archive may lose the name of the domain that it joined with.
