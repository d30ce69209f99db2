# One commitment for all of a shard's offers

Transactions of four keys in four shards ran at an eighth of the rate of plain writes. [Each offer had a delta of its own](transactions.md): its replica copied its pages, hashed them alone and multiplied points for it.
The leader checked each delta, and the commit batch then did all the work again. Yet nearly every offer is taken.

## The options

An offer's delta is a known point times the difference of two digests of a page. So it is enough to send that difference.

| Design | Result |
|---|---|
| Decide first, and then compute | Not built. A shard can be late after any decision, and its partners must then compute again. In a model with 0.1% of nodes late, 98% of epochs needed up to three rounds. |
| One delta that cannot be taken apart | Not built. One missing part would drop the shard's other offers, and so their partners. |
| One commitment, from which the leader subtracts with its own opening key | A prototype reached 0.26 of plain. But with five sealers each has only three fifths of that key. |
| **The same, with the key's points sent by the primary** | Built. The leader checks the points as it checks a commitment, which is 5% of all CPU. Offers on one page share a point. |

A replica applies all its offers with the ordinary store. If all are taken, the commit batch is that result. Otherwise it leaves out the dropped changes and hashes nothing.

**Subtracting takes the leader's time,** 155 ms for 8,192 moves with vector instructions and 1.7 s without. So it is bounded, and a seal that needs more takes no transaction. The next round has only called ones, which are whole.
The first bound was 8,192. That made a collapse of the first late round at 20,000 keys a second, so it is now 4,096 for each lane of the processor.

## The window

With the commitment alone, 10,000 keys a second had 11% of their acknowledgements late, though the cores had time. Parts took no place in the node's window for as much as one round had time for.
But one round's parts gather while the last round's wait for their seal, so the window slowed the publishers at half of what the node could do. Two rounds' parts are now free.
The allowance also went stale when the parts stayed the same and the node's capacity grew. One run at 16,000 collapsed before that was mended.

## Measured

Three nodes and three sealers shared two cores, with 64 shards and 200,000 records (`scripts/kinds.sh`). Each rate ran for 10 s, in steps of 4,000 keys a second, or 8,000 for plain writes.
A peak is the highest rate with at most 1% of acknowledgements late. Reads are not judged. The programs took turns three times, on a machine that had much other work.

| | Before | After | Plain writes, after |
|---|---|---|---|
| Peak, keys a second | 8,000, and twice under that | 16,000, 12,000, 16,000 | 64,000, 56,000, 64,000 |
| Share of plain | At most 0.13 | 0.25, 0.21, 0.25 | |
| Servers' µs for each key, at the peak | 140 | 91 to 95 | 31 to 33 |

The window's change was not measured without the commitment. Past the peak, both programs seal less than at it.
In single runs, transactions within one shard held 24,000 keys a second at 68 µs, and 12,000 at 116 µs under a kept prefix. Those were the highest rates tried.

## Slow shards

A shard that cannot offer within half a beat had the leader [leave out the offbeat](seal-schedule.md). One such shard with one transaction so made everyone's plain writes a second later.
It now [dates](dated-batches.md) its batch for the next beat, and the leader seals the offbeat between. Its plain writes go ahead in a batch of their own.

In the simulation, the slowest disks that still let all transactions land are the same as before: fsyncs of 30% of a beat on every node do, and 35% do not.
A part is tried for four epochs, which such a shard fills with only two offers.

A censor found a way in at first. It attested late, was taken for slow, and so missed only beats. Its backups reported none of those, since the shard's cut had not moved, and the rollback then moved it in time to avoid a complaint.
A missed date of offers is now reported, and counts for the offbeat too.

We also tried holding parts for four beats instead of four epochs, since a second's epochs have halved that time. Two of the simulation's tests of busy keys then failed, since parts outlasted the appeals that they expect, so it was dropped.

## What stands in the way

The aim was 0.4 of plain. The profile is flat: trying and applying parts takes 29% of the servers' CPU, and the curve 13%. Past the peak, one late round cuts the nodes' budgets,
and 10 to 20% of the offers are made again because they needed a dropped one on their page. In a small state many offers share a page, so that should be rarer at the full size, where this has not been measured.
[Later work](transactions-at-full-size.md) has newer figures, and [strides](strides.md) have replaced the rule for slow shards.

## The collapse at the full size

At 8,192 shards, with 246 one-core nodes and two-core sealers, 10,000 transactions of four keys a second collapsed at `019b64c0`. These are the sums of 11 of the 14 load machines, which were offered 31,000 keys a second.

| Seconds | 2 to 4 | 4 to 6 | 6 to 8 | 8 to 10 | 10 to 12 | 18 to 22 |
|---|--:|--:|--:|--:|--:|--:|
| Keys sealed a second | 25,216 | 21,030 | 14,570 | 4,920 | 282 | 0 |
| A root's age when one client got it, ms | 488 | 578 | 658 | 970 | 671 | No root came |

So the leader was short of time from the start, before any backlog. Then the backlog fed itself. In a profile of 12 s from the 22nd second on, the leader's loop spent 2.4 s on calling turns and 0.5 s on hearing backlogs.
Both come before the seal leaves it. Followers campaign after 0.6 s of silence, and the leader changed five times in 25 s.

We had guessed at a quadratic cost. There is none: it is a few lookups and a sort for each waiting part. But each node bounds only its own parts, and 246 idle nodes hold far more than one loop can go through.

| Option | Result |
|---|---|
| Make the calls quicker, or move them off the loop | Not built. The backlog would still grow until the nodes' windows are full. Each then refuses other transactions than its partners do, and few stay whole |
| Give each node a share of one limit | Not built, for the same reason. If each refuses half, one transaction in 16 is whole |
| **The leader names a share of fingerprints that all shards refuse (T11)** | Built. What is taken is whole, and what is refused costs the leader nothing |

The leader counts the waiting parts that are not shed, and scales the share that it admits to its limit. It cuts at once, and grows by the square root, since growth shows only two seals later.
The limit was 10,240 parts for each core, [until the choice moved to a job](choice-in-a-job.md). That is half of the load above, which [costs the leader 900 ms](transactions-at-full-size.md) of each epoch.

`BenchmarkCalls` hears 246 backlogs and calls their turns. The nodes in it go on listing what is shed, which real ones do not. These are three runs on a busy machine.

| Waiting transactions | Without the limit, ms | With it |
|---|--:|--:|
| 10,000 | 14, 14, 15 | 10, 10, 9 |
| 100,000 | 336, 374, 303 | 12, 12, 10 |

Real processes ran once, on 16 nodes with the Go client, in a build whose limit was 600 parts. Of 1,200 keys a second, 588 were sealed over 20 s and none was wrong. Then 400 a second were all sealed in time.
The client tries a refused part again until its patience ends, so a publisher sees the refusal only then.

This bounds the leader's work, and does not make it cheaper. [What is left](bugs/leader-sheds-transactions.md) is open. Subtracting up to its bound also takes about 0.6 s of the loop, which may be what cost the first leader its place. We had no profile of that moment.
