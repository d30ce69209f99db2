# Histories that the sealers cannot tell apart

Five bugs have had one shape. A process must do one thing in a first history and another in a second, and has the same disk and the same messages in both. Its program is all that could choose,
so it does the same in both. A fix can only move the failure from one history to the other. Each section gives the pair, the promises at stake, and the side that was taken.

All assume that a silent machine may be dead or cut off, that a copy of a disk can be exact, and that no clock shows how long a process was off, as against how old its disk is.
The first two pairs are played in `internal/sealer/lookalikes_test.go`, where two simulations start from one seed and their disks are compared byte for byte.

## An emptied keeper beside old sealers

There are three nodes. At a moment T all have marked the log's last entry.

| | Must go on | Must wait |
|---|---|---|
| At T | The power fails everywhere | The sealers' disks are copied, and nodes 2 and 3 stop |
| Then | | Roots go on with node 1, as promise 3 requires. The sealers stop, and get the copies back |
| At last | Node 1 is emptied, and all start | The same |

Nodes 2 and 3 and the sealers have their disks of T in both, and node 1 has none. The first is the loss of one disk, after which roots should resume.
The second loses all four disks that had the later epochs, which is past [the limits](../docs/threat-model.md#old-disks-and-copies), and going on breaks promise 2.

| Rule | Result |
|---|---|
| **Wait whenever emptied keepers could have kept an entry** | No fork. 3 of the 8 usual storms in which one machine or node of three goes back need the operator |
| Wait whenever no node has marked the sealers' last kept entry | An old disk on one node stops a start too: 10 of 400 such storms, and `TestWhatFewKeepersHaveMarkedOutlastsOneMachine` |
| The same, only if some keeper is empty | 1 of those 400 waits for the operator. Only copies from the very moment T fork |

The third rule was chosen at first, and format 5 has it. It left a wrong answer to spare a wait, so the first has taken its place.
An old disk in node 1, as old as the sealers', looks like a plain full stop at any moment. `TestAPowerCutAndOldSealersLeaveTheSameDisks` checks the pair, and [the bug](bugs/old-sealers-and-one-empty-node-fork.md) has the other tests.

Nothing that is written after T can help, since all four disks that could hold it are gone. What is written before T is the same in both. It could only fix the next roots in advance, and those would then have no writes and no true time.
So the choice is between three things: roots that stop with two nodes of three down, a power cut with one lost disk that waits for an operator, and this fork. The first two take two faults each.
The fork takes six, and the newest copy must be from the epoch in which the second node fell silent. The wait was chosen all the same, since it costs only time.

The same wait can come with no lost disk. A keeper that has never been given a mark looks like an emptied one. That is a new keeper until the first mark of its exchange reaches it, or a node that has been away since the registry's first start.
If the sealers all stop just then, they ask for the operator's word, or wait for a dead keeper. New seeds of `TestNoStormForksTheLog` showed that in about 1 storm of 90, since its leaders exchange keepers at random across cuts.
Marking newcomers before the exchange begins would close the first case, and was not built.

## A restart beside a dead machine of three

| | Must go on | Must wait |
|---|---|---|
| 1 | C dies, and A and B seal | C is cut off, and A and B seal. B's disk is copied |
| 2 | B loses power | The cut moves to A, and B and C seal |
| 3 | B starts | C dies, B starts from the copy, and the cut heals |

A has seen C and then B fall silent, and B has its disk of step 1. The second history is *within* the limits, since only one machine goes back, and step 2 is promised to any side with most machines.
So these three cannot all hold: roots on a majority's side, one root for an epoch though one machine goes back, and this start without an operator. The manual promises the first two, and says that the third takes four nodes.
Safety was chosen. `TestARestartAndAnOldMachineLookTheSameBesideADeadOne` checks the pair, and [the bug](bugs/restart-waits-for-a-dead-machines-node.md) has the attempts.

The pair needs B to be silent for as long as step 2 takes. A rule that delays step 2 by some time would let shorter restarts go on, by A's clock. But roots would then stop for longer than a restart whenever a cut moves,
and one root for each epoch would rest on a clock, which a suspended machine stops. A longer restart would still wait. That was not built.

## A retired key and one sealer of three

There are three machines, V, R and S, each with a sealer and a node. V has just told `join` that it is ready, and is then cut off.

| | Must go on | Must wait |
|---|---|---|
| 1 | S dies, before the `join` is committed | R and S commit it, and R is retired |
| 2 | V's link to R heals | Whoever has R's disk reaches V, and keeps S away |

V hears only R's machine and its own in both. That disk has both keys with which R speaks in the first, so it can send the same bytes. No third party is left to ask.
The first history is one dead machine and a cut that passes, and the manual promises roots. In the simulation of format 5, V's disks were the same, and V then signed a root which the true chain refused.

To make the retirement wait for V's consent only moves the cut to just after that. If V then refused R, the death of S would stop the roots. Among four sealers or more, a majority has one beside V and R who would know.

A sealer that *starts* beside a dead one is not in this pair, since a founding needs three keepers, and so one on a third machine. An earlier argument held that an emptied sealer cannot tell such a node from one that R has certified.
That is so today, but most sealers could have signed the keepers' keys beforehand. What stands in the way is a second pair:

| Must go on | Must wait |
|---|---|
| S is dead. V restarts, and the operator gives `--lost` for S's node on R, as the manual allows | V returns from a folder that is older than R's retirement. R's disk says that the operator has given `--lost` |

Only a change of that procedure parts those two. Format 5 went on in both pairs. [Format 6 waits](retired-keys.md#two-rules-and-no-timer): V refuses R from its promise on, and takes `--lost` only from its own operator.
So the death of S within a replacement stops the roots, until S returns or the operator names it.

## A retired key and a folder of format 4

The folder names three sealers, none of which answers where it says. One of them, R, sends it later seats under one signature.

| Must believe | Must refuse |
|---|---|
| R leads, the seats have changed, and the sealers run bcc03b26 | R is retired, and lies |

That release sends no second signature, only its leader visits a node that is down, and the liar can speak as that release does. The folder cannot know that the registry has been finalized since.
Nor can it gather signatures by asking around: a sealer of bcc03b26 passes on the first word that it heard for some seats, so all may hold R's.
The word is the same bytes in both histories, since it depends only on R's key and on the seats.
Refusing breaks the promise of [upgrades one machine at a time](../docs/upgrades.md), for every upgraded process whenever a sealer moves or is replaced. So it [believes, until a present sealer corrects it](bugs/retired-sealer-captures-first-folder.md).
This pair ends with the last program that reads format 4.

It holds only for what could be true. An address can change at any time, but a seat's key changes only with a succession, which takes most sealers. So one signature no longer changes any other key.

## The last epoch without sealers

This one is about what nodes have, and not what they believe. A shard's opening at epoch E depends on every shard's commitment, and only the sealers have all those. Let X be the first node that shows E.

| Must show E | Must not |
|---|---|
| The three members of some shard are dead | They are cut off from the sealers and from X. The sealers then stop, and the cut heals |

X and the sealers have heard the same in both. Promise 3 says that roots go on in the first. In the second, a client has seen E, and no node can prove that shard at E. The read is refused, as promise 4 allows, and the epoch before is still proven.
It bears on the manual's word that reads continue while most sealers are down.

Unlike the other pairs, this one has a way out: some nodes could store all commitments of each epoch before it is shown. At 8,192 shards that is up to 2.9 MB for each keeper in every epoch, on the path of every write, and the sealers' code for openings on nodes.
It was not built for [a refusal that ends when a sealer is back](bugs/last-epochs-need-a-sealer.md).
