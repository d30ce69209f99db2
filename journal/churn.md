# Repair by risk

The planner used to replace a node once it had been down for `--replace-after`, or twelve times that in an outage. The rule looked at nodes and never at shards.
So a shard with one copy left waited five minutes for a copy that takes seconds, and [churn lost shards](bugs/churn-outruns-repair.md). The rule is gone.
`planner/repair.go` now decides by each shard's copies, and `planner/lapses.go` by how a node went down.

| The shard has | It gets a learner | Which is seated |
|---|---|---|
| One copy | At once, with a budget of its own and the first places in the plan | As soon as it has the copy |
| Two copies | 30 s after the member fell silent, or 15 minutes in an outage | When the member is given up, or the quorum is lost. It is dismissed if the member returns |

## Choices

**A learner stands by.** Seating it as soon as it has the copy is simpler, but a member that returns would then have lost all its shards, and evening out would copy them a second time.
A learner that stands by follows every batch, so it is a third copy. It cannot attest, so the shard loses its quorum with the next member. The planner then seats it
after two epochs in which under two members have reported the sealed cut, without waiting for the three epochs of silence. A wrong guess only replaces a member that is down.

**The ledger keeps the time.** Each sealer could have counted by itself, but only the leader hears all nodes, and a restart forgets. A `Lapse` counts regular seals, since
the roots' dates jump over a full stop, and epoch numbers run fast in interim seals, which churn causes. The first idea was to keep the epoch at which the node fell silent, and let the
wait run on through a short return. Two quick restarts in a minute would then have started copies. Now time up is taken off time down, so a node that is down more than up is given up in the end.

**The quorum comes back by the rules that were there.** The learner reports the sealed cut, and a swap seats it in a new generation. If its seat is the dead primary's, the last
member is first preferred and handed the shard, which takes no complaints. Two members attest every later cut.

**One copy of a shard at a time.** Two learners of a last copy would share its link, and the second copy would exist twice as late.

**A member that is up counts as a copy for half a minute,** even if it lacks the sealed cut. A busy backup lacks it at many seals, and is repairing itself already.

## What is an outage

Counting the nodes that are down feeds on itself: once over a fifth are, nothing is replaced, and the share only grows. So an outage is a set of members that went down *together*,
within half a minute, and only they wait longer. A site counts by itself, since one of eight is under a fifth, and it may be shut down node by node.
Its nodes go on counting for a minute after they return. Otherwise the last of them would be given up at the moment when the first were back.

The wait was an hour, and is now 15 minutes. An hour at two copies is too long for participants who may have gone for good, and a second constant for learners and for giving up bought little.

A whole registry that starts again looks like thousands of last copies, since one member of each shard is up first. If all its holders went down together, such a shard waits half a minute,
and then for as long as other nodes of that outage keep returning. With the half minute alone, a start that took two minutes copied shards.

## Wrong guesses

- A grant needs two members, and a swap cannot take the primary's seat. So a shard whose only spare node shares the dead primary's failure domain seemed stuck, and the ledger got a change
  that deposes a primary. Its test still passed when it was sabotaged: a hand-back does the same. The change was deleted, and the test stays.
- A node that was up for 20 s in every 100 was given up, as intended. Evening out then gave it shards each time that it was up: 431 learners for its 16 shards in half an hour.
  Now a node that was long away gets only copies that nobody else can take, until it has been back for a minute.
- A learner that is dismissed keeps its copy for the window. Choosing it again, ahead of lighter nodes, makes a node that keeps leaving cost one whole copy and then only the changes.
