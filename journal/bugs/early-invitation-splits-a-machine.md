# A second invitation for a new machine ignored the domain of the first, so shards got two replicas on that machine
State: fixed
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

**Two names, each with a folder.** Two lines for `init` make that, and so does a second `join` elsewhere on the machine. Each running process now holds a socket in Linux's abstract namespace, whose name has its key, host and domain (`app/neighbours`).
`join` names the keys that it finds there too. `init` cannot see the machines, and the ledger cannot change the domain of a node with shards. So a node without data does not start beside a node of another name and domain, and says why. One with data runs, and logs an error.

| Other sign of one machine | Why not |
|---|---|
| The kernel's or the machine's id | Containers and trials share it, and so do clones of one image |
| The address that a name has | Machines behind one gateway share it, one with two interfaces has two, and `init` would look up every name |
| Finding a peer's key behind the own loopback address | Each process would try every node's port |
| A file in a shared folder | It outlasts its process, and units with a private `/tmp` share none |

Containers on one host, and systems other than Linux, see no neighbours, so those need `--domain`. Each address of the loopback interface plays a machine of its own, for trials.
If both names join before either runs, the second node is held back at its start.

`TestAJoinerNamesAProcessOfItsMachineThatHasAnotherFolderAndName` and `TestANodeWithoutDataWaitsBesideAnotherDomainOfItsMachine` cover this. On real processes, with three addresses in one network namespace, the second node of `init` was held back, and a third that joined got the first one's domain.
