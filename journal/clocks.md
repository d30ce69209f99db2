# Whose clock dates a root

In v0.1.0 the leading sealer dated each root by its own clock, and the ledger made every root later than the last. A
sealer that led for a moment with its clock a day fast therefore left all later roots a day ahead. Readers judge "the
latest" by a root's age, so they accepted one that was ten hours old, and invitations expired at once.

## Options

| Option | Why not |
|---|---|
| Followers refuse to sign a root whose time is far from their own | The entry is committed by then. The registry would stop at that epoch |
| Followers refuse the entry, and a wrong leader resigns | Raft has no refusal of an entry, and with one sealer down the only possible leader may be the wrong one |
| Limit how far a root may be from the last | After an outage of a day the roots would need days to catch up, and a slowly drifting clock passes |
| The median of the clocks that answer | With one of three down, the median of two is whichever is wrong in the unlucky direction |
| **Bound the time by a majority of all seats, and let the last root break ties** | Chosen |

Every sealer asks the others for their clocks four times a second, so a new leader needs no round trip. The true time
is no later than a majority of all the seats say, and no earlier. With all heard that is the median. With some missing,
several readings remain, and the leader takes the one nearest to the last root's time plus what its own timer has
counted since. A first version used that sum itself as a vote for each missing sealer. Then the leader's timer dates
the roots for as long as one is down, and its drift adds up, so the sum now only chooses among real clocks.

An answer was made somewhere between its request and its arrival, so a reading is an interval. If the leader's own clock
lies inside, the reading counts as equal to it. A healthy registry thus has exactly the times that it had before,
without the network's jitter, which matters because nodes time their batches by them. It also makes a paused leader
safe: the answers that waited in its socket are old by their request's time, and do not count.

## Stepping back

The ledger's rule "later than the last" is part of the log's format, since a replay must give the same roots. A seal
that is over a second before the last root carries a flag, in a third version of the entry, and only that one is exempt.
Logs of v0.1.0 replay unchanged. Roots that were misdated stay validly signed, so a node can pass one off as the latest
until its date has passed. Only a client that has seen a later epoch is safe from that.

Invitations are dated by the same time. A sealer whose clock is over an hour out certifies no process, because the
certificate would be misdated; the visitor asks the next.

## What was left

Letting the last root break ties followed a clock that crept, or that was slow after an outage, and readings of different ages could add up to a false
majority. [The bug's file](bugs/slow-clocks-win-after-a-full-stop.md) tells what replaced that.

## Without a median

While a sealer is down there may be no median. If the
clocks that are left are within 2 s of each other, any of them will do. Otherwise the sealers choose the one that agrees with the time that they have
counted since all agreed, or with most of up to 15 nodes, one from each failure domain. If that does not settle it, roots stop, and the
sealers log `the sealers' clocks disagree`: set the wrong clocks, or start the sealers that are down.
