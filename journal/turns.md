# Which transactions the shards offer from a backlog

A transaction is taken only if all its shards offer it in one epoch. That needs no agreement while every shard offers all that it has. With a backlog each chose alone, and
[the registry never recovered](bugs/transactions-collapse-at-full-size.md).

## Options

| Option | Result |
|---|---|
| One order, and a limit for each node, as before | After a burst in the simulation, none of 400 transactions was sealed |
| One order, and one cut-off that the sealers announce | Not built. The oldest parts are just those whose partners have been given up or refused, so all shards would agree on offers in vain. The slowest node would also set everyone's limit |
| The newest first | Not built. It ends the loop, but starves the backlog, and limits still differ |
| **Nodes list what waits, and the leader calls what is whole and fits** | Chosen. The figures are below |

A listing costs about 35 bytes and no curve arithmetic, where an offer costs three replicas a delta and the leader a check. So wholeness is found out cheaply, and the dear work is spent only on what can be taken.

## Choices

- **The list leaves as the main round begins,** in a report of its own. In the attestation it would be lost just when offers are late.
- **Calls bypass the log.** They are hints, and go through the node's home as the seal is proposed. A node without any offers as it did before.
- **New parts are still offered at once,** in the room that the called ones leave. Otherwise every transaction would take two epochs.
- **A transaction is left out only when it has been incomplete twice.** The first time, it has usually come between two nodes' rounds.
- **Each node keeps its own limit,** and tells it. A slow node then holds up only the transactions that it has a part of. Offers that the leader had no time to check now count as late.

## Figures

The simulation has five nodes on narrow links of different widths, and 50 transactions of three shards in each epoch, whose clients give up after five. The trigger is 1,500 more at once. One seed was run.

| Trigger | Sealed in the 11th to 18th epoch after it, before | Now |
|---|--:|--:|
| A burst | 0 | 900, with some of the backlog |
| Parts without partners | 0 | 400, which is all |

After the burst, every third epoch still sealed none. We did not find out why.

## What else kept a backlog alive

With calls alone, real processes still [did not recover](bugs/transactions-collapse-at-full-size.md). A build that printed each epoch's counts showed five more loops.
It ran 24 nodes with 1,024 shards on six cores, or 12 with 256 on three. The host took a third to a half of those cores, and a node's speed varied fivefold within a run, so each figure is one run's and no rate is a peak.

| Loop | How it showed | What was done |
|---|---|---|
| **The round shrank as the work grew.** It may begin 40% of an epoch before the seal, less the time that answers take, and those wait for the commits | At 1,200 transactions a second, answers went from 170 to 450 ms and the round from 560 to 420 ms. One late epoch doubled the next one's work, and 8% were sealed with no fault at all | Called work brings the round forward, to at most 60%. The same lost epoch was then made up in the next, which took 3,900. The round moves back by 5% in each epoch with time to spare |
| **Limits fell for stalls, and rose blindly** | They stayed at the floor if every fourth epoch was late | One late epoch cuts only to 85% of what has been in time. The leader times each round from its backlog's arrival to its last offers, and the limit rises to what would fill 85% of it |
| **Nodes and leader disagreed on the room.** A node learned of its lateness after the leader had called, and left out the end of its list | In four epochs after a late one, 14 to 45% of the called were whole, with no shard late. Growth came an epoch late too | A node also tells what its room will be if the round is late. The leader chooses, and nodes offer all that is called. In four such epochs, 86 to 99% were whole |
| **New parts were offered in vain** by the nodes that had room | Up to half of all offers | None is offered while several nodes, and over one in 16, are full. In timely epochs, mostly 85 to 97% of what was offered was then whole |
| **Credit filled with parts that had no partners.** After an outage the Go client's retries reach each node in another order, and it sent those of transactions that had already been refused | For 20 epochs after a restart, 4,000 to 11,000 transactions lacked a part, and under 1,000 were whole | Parts leave in one order for all nodes, and end with their transactions. One that lacks a partner is given up after four epochs, where it could take six. In the next run the incomplete fell from 3,900 to 1,100 in seven epochs |

The earlier round brought out two mistakes. A shard that was still applying a seal as its round began closed its batch just before the parts that were left over came back. Its node also listed parts which that seal had taken.

| Also tried | Result |
|---|---|
| Growth that doubles in each timely epoch, with no timing | It stayed just above the capacity, and did 21% of it in the budget's own test, which asks for 65% |
| Let a backlog make other publishers' plain writes late for 16 epochs | Dropped unmeasured. No publisher may slow another's plain writes by transactions |
| Let plain writes follow the offers in one epoch | Not built. It would give transactions the whole epoch everywhere, but conditions are tested after the plain writes, and an offer's delta holds only for its pages as they were |

**So the earlier round is not for every registry.** A node that has several publishers, and has taken a plain write in the last hour, keeps the usual round. At first it worked a backlog off only with what that had to spare.
If the host then took half its cores, a load that it bore before was too much for it. In two pairs of runs side by side on such cores, with plain writes beside the transactions, the old program sealed 30% and 14%
after a restart, and builds with part of these changes 44% and 26%. In a pair on quiet cores both recovered within 30 s. Such nodes now get [a second round](halved-epochs.md).

## The round's lead follows its timing

`TestT10ABacklogEndsBesideAnothersPlainWrites` passed with its own seed, and failed with most others. Its 110 transactions take 145 ms on the narrowest link, and a node reckoned its lead from its cores alone, which gave 150 ms.
Whether that sufficed hung on a missed seal during the test's setup, which lengthens the lead for a while.

The same fault kept a backlog coming back. The lead shrank by 5% of an epoch whenever there was any time to spare, even less than that, and did not grow when the leader found too little. So it shrank until a round was late, and that began the next backlog.

Now the waiting parts get the lead that follows from the leader's timing of the last round. Without a timing, as in a first round or after a late one, they get the longest lead that keeps plain writes within their 40%.

| | Seeds that failed |
|---|--:|
| Before | 6 of 10 |
| Before, without the check of the first two rounds | 19 of 60 |
| The timed lead | 11 of 60 |
| With two ticks of slack, since a round begins at a tick and its parts may wait for another | 1 of 100 |

The slack matters because a round that fills 85% of 170 ms has only 25 ms to spare.
With seed 91 the backlog shrinks steadily, but ends one interval too late, and 11 of 220 transactions miss their seal. Only one node is pressed there, so no epoch is halved, and its limit grows past the leader's measure and loses a round.
That growth was left, since it is also what lifts the limit of a node whose rounds are mostly fixed costs.

Plain writes that just miss a round with parts wait as much longer as it has come forward, which is at most a quarter of an epoch. That was not measured on real processes.
