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

## On the real programs

Each run is on four cores that other tests shared, with 200 writes a second and every answer checked. Each node that dies is replaced by a new one, and one that leaves returns after 20 to 120 s.

| Nodes, shards | Dying and leaving, each minute | For | Shards lost | Writes refused |
|---|---|--:|--:|--:|
| 60, 1,024, by the old rule | 2.5% and 2.5% | 15 min | 10 and 36 | |
| 60, 1,024 | 2.5% and 2.5% | 15 min | 0 | 16 of 180,139 |
| 60, 1,024, the leader restarted every 50 s | 2.5% and 2.5% | 12 min | 0 | 18 of 144,600 |
| 15 in three sites, 128 | 10% and 10% | 7 min | 0 | 79 of 84,559 |

Nearly all refusals are `no_quorum`. A shard that loses a second member before it has a learner takes longer to get its quorum back than a client's 10 s of patience.

For the bytes, 18 nodes in three sites held about 11 MB each, under 50 writes a second. The figures are all that the nodes received from peers and sealers. At rest that is 0.18 MB a second.

| What happened | Seconds | MB received | MB at rest, in as long |
|---|--:|--:|--:|
| One node was killed, and started after 20 s | 34 | 6.4 | 6.0 |
| All were restarted in turn | 128 | 27 | 23 |
| All processes were killed, and started over 15 s | 35 | 4.7 | 6.2 |
| One node was off for 90 s, so its 21 shards got learners | 104 | 30 | 18 |
| A site with a third of the replicas was off for ten minutes | 672 | 99 | 119 |

## A year of churn

A year is 16 million plans, and one plan for 30,000 nodes takes about 0.1 s. So `research/churn` runs hours at far higher rates. Losses are too rare to count even there. But a shard is lost exactly
when its last copy dies, so the time at one copy, times the rate of deaths, is the losses to expect. A copy that has missed a write does not count. Shards have 93 MB, and links 100 Mbit/s.

| Nodes, shards | Dying, and as many leaving, each minute | Hours | Last copies | Each lasted | Losses expected | Lost | Expected in a year |
|---|--:|--:|--:|--:|--:|--:|--:|
| 30,000, 8,192 | 0.25% | 2 | 34 | 12 s | 0.018 | 0 | 77 |
| 30,000, 8,192 | 0.5% | 1 | 90 | 12 s | 0.087 | 0 | 765 |
| 30,000, 8,192 | 1% | 0.5 | 179 | 11 s | 0.33 | 0 | 5,700 |
| 3,000, 819 | 5% | 1 | 631 | 11 s | 5.8 | 8 | |
| 3,000, 819, a new leader every 30 s | 1% | 1 | 46 | 11 s | 0.08 | 0 | |
| 3,000, 819, by the old rule | 1% | 1 | 177 | 148 s | 4.4 | 5 | |

The rows with losses check the method. A loss takes three failures, and the expected losses do grow with the cube of the rate: about 5,600 r³ a year, for r percent a minute.
One loss in a hundred years is then 0.012% a minute, or 17% a day. The node numbers end first: 1,048,576 last a year at 9.3% a day, where the expectation is 0.0015.

That is 40 times below the lowest rate that was run. Failures that come together, such as a provider's, are not in the model, and neither is the time to compute a copy's commitment.
The dead also stay in the ledger: with a million numbers spent, a plan took 0.46 s of processor time, which is nearly all that it has before the seal.

## What an independent tester found

The first rule knew only members that are up or down, and kept some waits in the leader's memory. The tester wrote none of it.

- **A member that reaches the sealers and no peer** [got no learner](bugs/stranded-member-counts-as-a-copy.md). Each node now reports for how long it has lacked a shard's cut, and for how much
  of that its copying failed. After 30 s of failures the shard gets a learner, and after `--replace-after` that is seated. A member that is copying gets 15 minutes, since a wiped node may need them.
- **A new leader restarted a stalled learner's patience.** With one every 12 s it was never passed over. The same report ends that. The ledger could have kept the time, but only with an entry for each learner.
- **A change of leader gave healthy nodes lapses.** Those that had reported through the old leader reached the new one just after its first plan, and so were not steady. A last holder among them
  looked like one that was starting again, and its copy waited. A new leader now allows two epochs for that, and judges no learner until it has heard the members.
- **A last copy on a full disk** [waited as if the registry were starting again](bugs/last-copy-on-a-full-disk-waits.md).
- **`chaos` no longer judged shards without a quorum**, since they had one again before it looked. It now keeps the other nodes from the last copy meanwhile, and counts the shards that it judged.

The first count of failures asked once an epoch whether a copy was resting between two attempts. It was only some of the time, so the waits ran long. It now asks whether any failed in that epoch.

## Wrong guesses

- A grant needs two members, and a swap cannot take the primary's seat. So a shard whose only spare node shares the dead primary's failure domain seemed stuck, and the ledger got a change
  that deposes a primary. Its test still passed when it was sabotaged: a hand-back does the same. The change was deleted, and the test stays.
- A node that was up for 20 s in every 100 was given up, as intended. Evening out then gave it shards each time that it was up: 431 learners for its 16 shards in half an hour.
  Now a node that was long away gets only copies that nobody else can take, until it has been back for a minute.
- A learner that is dismissed keeps its copy for the window. Choosing it again, ahead of lighter nodes, makes a node that keeps leaving cost one whole copy and then only the changes.

## Smaller rules

A node that is back for under a minute takes only that time off the wait before it is given up.
A member that is up but fails to copy its shard, as when it reaches no peer, is waited for in the same way.
