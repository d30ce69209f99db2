# A machine whose archive and node were in two domains could not get a new address
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAMachineWhoseArchiveHasAnotherDomainMovesInAnyOrder`, `TestAMoveJoinsNoTwoCopiesOnAMachine`

**How it showed.** On bcc03b26 an archive joined with `--domain rackA`, and a node beside it got the host as its domain. After the upgrade, `readdress` moved either of them, and then refused both the other and the way back.

**Cause.** [An earlier fix](node-beside-an-archive-loses-its-rack.md) let a lone archive hold its host to a domain, for moves as well as joins. Once one process had moved, the two looked like two machines of two domains.

**Fix.** `State.checkMove` goes by nodes and sealers, as bcc03b26 does. An archive is also refused a host that has an archive of the same keys in another domain, since those count as two copies. Joins are unchanged.
An archive is judged against the nodes as they were before the request, so `readdress OLD NEW` moves such a machine whole, which bcc03b26 refused.

To count the old host's archive among its domains would not do: after the first step it is no longer there. Nor can format 4 record that the two were together.

**Cost.** As on bcc03b26, a node may move beside a lone archive of another domain. That puts no two replicas together, and it is the very request that finishes such a move.
Two tests asserted its refusal. They now assert it for a host that has nodes too, and for an archive that moves beside another.

That cost was wrong: [it let two archives on one machine count twice](two-archives-on-one-machine.md).
