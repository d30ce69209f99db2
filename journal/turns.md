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
On real processes the shards now agree, but [the limits can stay too low](bugs/transactions-collapse-at-full-size.md).
