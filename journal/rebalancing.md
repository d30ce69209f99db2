# Moving replicas

## The problem

After splits, every piece of a skewed registry is on the same three nodes. Nodes also join, drain and die. Something
must choose moves, in the leading sealer, for up to 8,192 shards and 30,000 nodes, without disturbing a registry
that is already even.

## Decisions

**No plan is stored.** The ledger records only that a shard has a learner. Whom it replaces is worked out again each
epoch, so a new leader finishes moves that it did not begin, and a move meant to relieve one node saves a replica
from another that has died since. The price is that a new leader restarts the wait for dead nodes.

**One weight, with load in absolute terms.** Balancing shares of the load would chase the benchmark's hottest key,
which is about 1.3% of the writes: four times a node's share among 1,000, and no trouble to it. Load is therefore
measured against the rate at which a shard splits, unless the mean node's is higher.

**Peers are a cost, not a structure.** The founding layout puts each node in six groups of three. Keeping fixed
groups would mean moving whole groups' worth of data to take in one node. Instead a move pays for each new pair of
peers, and much more past 24. Heavy nodes are let past that, or a registry that starts on three nodes could only seep
outward, copying each shard several times. In the model the worst node had 28 to 31 peers, where the guess had been
26, so a hard limit of 48 was added.

**An outage is waited out, not rationed.** Copying a lost site slowly would still fill the other sites with data that
must later go back. So the wait grows twelvefold, and an operator who knows better removes the nodes. That rule lost shards, and [repair by risk](churn.md) has replaced it.

The model is a real ledger and health tracker with nodes that copy a shard in one epoch
(`go test ./internal/sealer/planner -v`). With 16 copies a node at a time:

| Case | Epochs | Moves | Fullest node / mean | Most peers |
|---|--:|--:|--:|--:|
| All keys in one shard of 2,048, 200 nodes | 71 | 1,689, after 511 splits | 1.30 | 30 |
| 8 nodes become 16, 6,144 replicas | 85 | 2,628 | 1.15 | 14 |
| 100 nodes become 200 | 44 | 3,050 | 1.24 | 31 |

## What failed

**Coarse shards moved for nothing.** The first rule moved a shard if two nodes differed by 30% and the shard was at
most two thirds of that. At 3,000 nodes, with eight or nine replicas each, the modelled benchmark made four moves.
Now the gap must be 30% beyond the shard's own weight, and it makes none.

**Planning was on the seal's path.** A plan for 30,000 nodes took about 100 ms on a crowded machine, mostly cache
misses in a map of nodes. A slice made it 30 ms, and it now runs in a job during the last quarter of the epoch.

**Moves were cheap, and reads of the past were not.** The first run from 8 to 16 nodes collapsed a minute in: reads
fell from 2,500 a second to under 200, and 323,179 requests failed, with every shard healthy. A tenth of the reads
name an old epoch. Clients sent them to the new primary, which lacked the epoch or had to derive its opening terms
from cold, one version at a time, and the other reads queued behind. The former primary had those terms all along.
The client now remembers a shard's last four primaries. The next run, with a load a fifth lighter, grew without a
refusal, and then collapsed in the drain, on a machine whose load average had passed 600. This time the reads waited
for the newest epochs' terms: a drain had no limit on changing primaries, and each new one starts cold. With 32 an
epoch, and at half that load again, both directions refused nothing. How much of that is the fixes and how much the
lighter load is not known.

**Sixteen copies a node was far too few for small shards.** A node lost from 8,192 shards was replaced at 2.6
replicas a second. The count is now 256, and the limit on bytes does the pacing.

## A second look at the pace

**A log outgrew its moves.** After 5 million ascending keys on four cores the fullest node had 3.2 times the mean, and
2.8 times 24 s later: about one shard moved in an epoch. A finished copy held its room until its swap, and the room was
the same however uneven the nodes were. It now grows with the square of the excess that a node is heading for, and the
same load ended at 2.0. On 32 cores the load is quicker, and ended at 3.7. A shard split from a log kept half the
appends' load in its average, and looked too busy to move for several epochs; and the receiving nodes were still held
to the calm pace. With both mended, two loads ended at 2.3 and 2.2, and were under 2 within 6 s.

**Moves and the read tail.** On four cores, growing from 4 nodes to 8 took read p99 from 10 ms to as much as 86. A
preferred member already kept opening terms before the hand-over. A learner's copy now runs at low priority, and a
node takes 16 small shards at a time, not 64. On 32 cores, 8 to 16 and back then had a p99 of 5.2 ms. We did not
measure the changes apart from the extra cores.

## The model's test, reviewed

Its bound on peers had gone from 26 to 32, the most that the planner happened to reach. With the hard limit lowered
from 48 to 26, one case still reached 31. That case changes leader, and a new leader chose whom a learner replaces with
no regard to peers. It now keeps to the limit, or dismisses the learner: 3 of 3,008 moves. The bound is 26 again. It
costs 1,920 moves in place of about 1,760 to spread one shard's keys over 200 nodes, and no evenness.

The model's 232 bytes a record are the benchmark's, and are right. But the test does depend on them. The planner evens
bytes, and counts 512 for each slot of opening key, while the test counts records. With 32 bytes a record in the
model's small shards the fullest node has 2.08 times the mean records, and with none 19 times. So a registry of tiny
records in mostly empty shards is evened by disk, and not by records. With 4,096 bytes the growth case
[only takes longer](bugs/planner-stops-at-limit-of-peers.md).

## Moving shards before they grow

**The problem.** The fullest node had 2.2 to 3.2 times the mean when a load of 5 million ascending keys ended. We had
twice answered that by giving copies more room. A count of each node's records in every epoch showed that room was not
the cause: nothing moved at all for the first 13 epochs. A shard had to be settled to move, with two reports since its
last split, and under a load every shard split every other epoch. It then changed one member at a time, three or four
epochs for each.

**Growth is forecast.** A shard's growth is the averaged change in its size. Writes would not do, since updates add
nothing. The halves of a split inherit it, equally or, for appends, all to the upper one, because waiting for their own
reports is what had kept them in place. A young or newly split shard on a node that is heading past 1.5 times the mean
moves all its seats at once, and may split meanwhile. A hand-back sealed with a split used to reach only the lower half,
and now reaches both.

**The end of a log stays put.** All runs are of 5 million ascending keys on 12 nodes and nine cores, and the mean is
that of three replicas, so learners do not raise it.

| Design | Fullest node / mean at the load's end | Server CPU-seconds until then |
|---|--:|--:|
| Settled shards only, a seat at a time | 3.23 | 201, and 279 once under 2 |
| The end moves on to other nodes, three seats at once | 1.64 | 239 |
| The same, each seat as soon as it is free | 2.15 | 253 |
| The same, and split-off pieces leave nodes that are heavy already | 2.08, 1.43 | 253, 203 |
| The end stays, and every piece leaves at once | 1.47, 1.43, 1.63 | 288, 240, 272 |

We expected moving the end to be far cheaper, as most records would never be copied. But refused writes come again
late, so the end of a flooded log is not small: it held 400,000 to 850,000 records, and took up to six epochs to copy.
It then landed on nodes that had their share already, and the result depended on where the load stopped. An end that
stays has its nodes to itself, and its writer never sees a new primary. We did not try giving an empty upper half to
other nodes at its birth: the half is rarely empty, and it would need a new rule in the ledger and its request ids.

The loads did not get slower, and two got quicker, since more nodes take the writes sooner. One run each:

| Keys | Before: seconds, fullest node / mean | After |
|---|--:|--:|
| Ascending | 44, 3.23 | 46, 1.47 |
| A long prefix | 70, 1.19 | 42, 1.19 |
| Package names | 52, 1.40 | 38, 1.28 |

On these nine cores the last two had been slow enough for the old moves. On 32 they had ended at 1.93 and 2.89, and we
have not repeated that.
In traces of an early version of this design both were under 2 by 2 million records, where the names had taken 4.4.

**Peers are counted until they have gone.** With three learners, counting only the final members let a new leader
leave a node with 27 peers. A member and its successor now both count, and the model checks the bound in every epoch.
The same model showed that the old planner could stop for good after a flood on 200 nodes, with the fullest node at
58 times the mean and at its limit of peers. Moving whole groups early, the same case ends at 1.56.

| Model: one shard is flooded for 20 epochs, 12 nodes | Before | After |
|---|--:|--:|
| Evenly: fullest node / mean at the end | 3.44 | 1.25 |
| Evenly: share of the replicas' records copied by then | 0.43 | 0.27 |
| By appends: fullest node / mean at the end | 2.80 | 1.20 |

**What is left.** A log's three nodes always hold its last six epochs or so, so among many nodes they are far over the
mean until the load stops: 3.3 times it in the model with 100 nodes. And a member that has left keeps its records for
the proof window, so disks even out five minutes after the seats do. Under the registry load on ascending keys, the
appends and their copies crowd the cores, and a backup then reports a shard with 300 to 1,700 reads a second as
overrun, probably because it counts only the writes that it leads. The shard got nine mirrors, and read p99 went from
about 25 ms to 650.

Mirrors are in [mirrors.md](mirrors.md).
