# A stranger can join, and cannot hurt by accident

Tens of thousands of nodes will not all be one operator's. They stand behind home routers, change their addresses, share
their disks with other things, and are set up by people who have read one line. The manual's pages are
[Membership](../docs/membership.md#let-volunteers-join) and [Sizing](../docs/sizing.md#disk). The tests put real
processes behind address translation, in network namespaces.

Malice is out of scope, apart from one rule: volunteers in one failure domain never hold two replicas of a shard.

## A node that nobody can dial

A node dials its peers, so it looked well to them while no client could reach it. It was given shards, and their writes stopped.

| Who finds out? | Against it |
|---|---|
| The node tries its own address | Many routers do not forward from inside, so a reachable node would fail. `ready` had that bug |
| Clients report | Anyone could then take a node's shards away |
| Its peers dial it | It has peers only once it has shards |
| **The leading sealer dials all three ports** | One more job there, and one point of view |

The leader's view can be wrong, so a closed port counts only if the same port answers elsewhere: at most nodes, or in two
failure domains. A port that takes the connection and then stalls counts only after five tries, since that is what
overload looks like, and moving shards would make it worse. The leader tries a hundred nodes a second at most, and twenty of
those that it knows already. What it finds is not in the ledger. A new leader finds it again.

Nothing is relayed for such a node. It would cost a reachable node more than it gives.

## One invitation for many

The ledger keeps one invitation with a count, and each machine brings its own key and ports. Its host is by default the
address that the sealer sees, since a machine behind a router does not know its own.

- **The operator must choose the domain**, and there is no default. One domain is safe, and caps the volunteers at a
  third of the replicas. A domain for each host lets the registry grow, and gives a quorum to whoever has two addresses.
- **A join is repeated by its key.** A node that has never started gets its welcome again, without using up the count.
- **Joins are paced**, 10 ms apart and 10 µs more for each node, since each scans the nodes on every sealer's loop. Among
  30,000 nodes that is three a second for each sealer.

## An address that changes

The node could announce its address, but it does not know it. The sealer that it speaks to sees it. That alone proves
little: a machine may dial from one address for good, and be reached at another. So the sealer moves a node only if the old address
fails, the new one answers with the node's key, and the old one fails again. A node that is reachable is never moved. In the test, a node leads at its new address 15 s after the change.

An operator may readdress a machine before it moves, and the rule would undo that. So the ledger keeps the host from which
an operator has moved a node, and the node does not go back there by itself.

Two nodes that swap addresses and have the same ports block each other, and need the operator.

A name that cannot be resolved [stops nothing](bugs/dns-outage-stops-failover.md).

## A disk budget

`--disk` makes a node report the lesser of its budget's room and its volume's, so the rules for a full disk apply: it
gets no more shards, and at last refuses writes. Three things were missing.

- A short node kept its replicas and only stopped growing by refusing. It now gives some away first.
- The folder's size is read in the background, and the rest between readings was a multiple of the last one's wall time. On a
  busy machine that was so long that a node reached 376 MiB of its 256. The rest now goes by the number of files, and writes count at once.
- Even so it reached 269 MiB in two runs of eight, since it still stores what it has accepted. On a real disk those writes fail and wait, and now they do here.

## Left

- Volunteers have been tested in handfuls. Nothing measures a churn of thousands.
- Nothing removes a volunteer who never returns. Its shards are copied again, and its record stays until `remove`.
- A slow volunteer may lead a shard until failover finds it out.
