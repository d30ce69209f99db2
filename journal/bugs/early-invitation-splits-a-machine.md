# A second invitation for a new machine ignores the domain of the first, so shards get two replicas on that machine
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** `invite HOST --domain rack-4`, `invite HOST --port P`, and then both joins. One node was in `rack-4` and the other in the domain `HOST`. Stopping that machine took the quorum of 2 of 16 shards.

**Cause.** [The earlier fix](two-replicas-on-one-machine.md) is in `invite` alone, and `Machine.Among` (`app/registry/machines.go`) sees only processes that have joined. `Ledger.join` takes the place as it was when the invitation
was made. `init --machines` has the same gap: of two lines for one host, one that leaves `domain` empty is in another domain (`Spec.planPeers`).

Reading the code showed more of the kind. A new host without a site became a site of its own, `init` took one host in two domains, and hosts that differed in case were two machines.

**Fix.** One function, `placement.Locate`, completes and checks a location, for `init` and for the ledger. An invitation keeps only what the operator named, and the ledger
decides at the join, from the members and then the open invitations. An open invitation lends its domain but binds nobody, so a mistaken one can be corrected at once. Entries of earlier releases replay unchecked.

**Left.** `localhost`, `127.0.0.1` and `::1` may be given several domains, for trials. A host that already has several is not held to one.

**Two names.** `join` names the keys of the processes in its machine's folder, and the ledger gives a new host their domain, or refuses an invitation that names another (`placement.DomainBeside`).
That word never moves a host that has a domain, and never makes one. It travels in the certificate request, since the command cannot know the registry's format.
In format 4 the log could not carry it, so the sealer refused such a `join` and named the domain to invite with, until [format 4 stopped running](../one-format.md).

**Tests.** `TestInvitationsForOneHostShareItsDomainInAnyOrder`, `TestAHostCannotJoinASecondDomain`, `TestAListOfMachinesPutsAHostInOneDomain` and `TestAJoinerTakesTheDomainOfItsNeighboursInAFolder`.

**Cost.** With several sites, a new domain must name its site. The log's entry for a join has one more field in format 5.

**What is open.** Two names that each have a folder, as two lines for `init` do. `TestTwoNamesOfAMachineShareADomain` is expected to fail.
Neither other sign was tried, since both mislead: containers and trials share a kernel's id, and machines behind one gateway share an address, while one with two interfaces has two.
A process could prove that a peer is beside it, by finding that one's key behind its own loopback address. But both run only after `init` has placed the shards, and the ledger cannot change the domain of a node that holds any. That was not built.
