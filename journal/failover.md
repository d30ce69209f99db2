# Failover inside an epoch

At 70% of its peak v0.1.0 held a write for 5.0 s when a machine died, for 6.8 s when the leading sealer died with it, and
for 10.8 s when a disk dropped to 10 MiB/s (from the design study). The target is 4.5 s. It also failed over with no fault.

## Noticing sooner is not enough

A write that just misses its round is 2.3 to 2.8 s old at its seal. If the machine dies in the last half second before that
seal, no detector is quick enough, and the next regular seal is 2 s later: 4.4 to 4.9 s, however fast the failover. So the
seal has to move.

| Option | Outcome |
|---|---|
| Hold the seal until the new primaries have attested | Every other write waits too, and roots come over 3 s apart. Not built |
| Seal early, and go on from there | Every node's rounds shift, and writes that missed the early seal wait 3.6 s. Not built |
| Let the two backups' attestations seal a batch | It saves only batches that were already sent, and backups have no top terms. For a slow disk it would save the first hit. It changes R2; not built |
| **Interim seals** between the regular ones, for an epoch after a fault | Chosen |

An interim seal is an ordinary epoch, so no rule changes. Its notice says that it is one, and nodes leave their rounds alone.
Sealers tell it by its date, so the log needed no new field. We considered making them for *any* late batch, which would
also cut the tail under load. But each costs every node a notice and a pairing check, which is the wrong thing to add under overload.
They are limited to two epochs in five. One thing counted epochs to mean time, the lag of a batch's judged epoch, and now skips them.

## Who is dead

**Nodes.** A busy node pulses four times a second, and each pulse says when the next is due. It is given up 0.55 s after
that, plus twice the most that it has lately been late. So a quiet network fails over in 0.85 s, and a noisy one waits
longer than the old fixed 1.5 s. The test for that found that "deaf" was measured from the last good pulse, so
mere silence made a peer deaf after 1.5 s, whatever the other rule said.

**Homes.** A node used to notice a dead home only when a notice was half a second late, so a fifth of all shards missed a seal.
An answer to every report would cost a sealer with 6,000 nodes thousands of messages an epoch, and a busy one would lose its nodes
at the worst moment. The other sealers already hear each other many times a second. They now tell their own nodes of a silent
one, and those tell their peers. That costs nothing until it happens.

**Disks.** A record that has waited 1 s makes a node stuck, and its peers complain at once. Before, the fsync had to take 1.5 s,
and the peers waited 1.5 s more. On real machines that was our first mistake. Offered 190,000 writes a second, well over what
they could take, all eight disks stalled in turn, and primaries chased each other for as long as the load lasted. The lines
of the log that we read blamed disks, and none a late pulse. A stall now counts at once only if no other disk in sight has been slow for 30 s.

## What the real machines added

With the leader stopped too, the first build still took 6.8 s, though the grants came after 0.85 s. Nodes had asked their dead home
for the shard map, and those calls held up the clients' map until the connection timed out. Leaving a home now ends its calls.

Elections start after 0.6 s of silence, not 0.8 s.

The second build, at 90,000 writes a second, took 3.3, 3.9 and 5.5 s with the leader, but 17.2, 7.0 and 4.2 s without. The quick failover
had uncovered three faults, which the simulation had not met:

- The next seal could hand a shard back to its dead primary, whose attestation of the cut being sealed had made it look well.
- A backup that lacked the dead primary's last batches was repaired, and the shard had no quorum meanwhile. It now gets them from the other backup.
- A repair could choose the dead node as its source, and wait for it.

Two more things had counted epochs to mean time: a forced removal, and the wait before a dead node is replaced. Interim seals broke both, until they too skipped them.

## Results

Eight servers of four cores, five of them with a sealer, had 1,024 shards and were offered 70,000 writes a second. That is about 60% of
their peak, and not the 70% of the design study. A machine died by having its processes stopped, so its connections stayed open.

| Slowest write, s | v0.1.0 | Now |
|---|---|---|
| A machine dies | 4.8, 4.8, 4.8, 5.0 | 3.2, 3.9, 4.0 |
| The leading sealer dies with it | 4.9, 5.4, 5.4, 6.9 | 3.6, **4.54**, **4.6**, **4.9** |
| A disk drops to 10 MiB/s, one run | 8.7 | **4.7** |

Bold figures miss the target. The run of 4.6 s began 11 s after a restart. In that of 4.9 s the grants came 0.8 s after the death, so the
time is lost after them; we did not find where. The node with the slow disk also had only half its cores, and the first build had taken 3.5 s there.

With no fault, no primary of the mended builds failed over, at up to 150,000 writes a second. We did not repeat the run at 190,000. The slowest write with
no fault was 3.4 to 4.5 s, against 2.9 to 3.8 s for v0.1.0. Much else had changed by then, and we did not find what accounts for it.

A restarted node took 33 to 74 s to repair its 384 shards, two at a time. When a second machine died within that time, the shards that
the two shared had no quorum: writes took 12 to 19 s, and some were refused.

## A second round

The same eight machines' worth now met the limit on acknowledgements at 100,000 writes a second and missed it at 140,000, so we took 80,000 as 70% of the peak. A first run of
eight deaths found these.

| Seen | Cause | Change |
|---|---|---|
| One death held writes for up to 7.0 s, and its grants came 2.4 s after it | A stall on one link, seconds before, had lengthened one backup's grace, and a grant needs both backups | A pulse names the peers that its sender has given up and had found punctual. The others then allow those no more than the least grace |
| A second death during a repair | [The shards without a quorum waited their turn](catching-up.md#a-second-death) | They go first |
| A capped disk's writes took 4.4 to 4.6 s | It was 4 to 6 s before a record waited a whole second. Until then its batches only missed their seals, and waited 2 s for the next | A disk that alone turns slow gets interim seals for four epochs. In the simulation that is 2.8 s for 4.4 |
| On 15 overloaded one-core machines, every primary failed over within a second | Their batches grew too old to seal (R17), and a new generation went to another member, which had all the terms to make | A backup that is as late does not offer to lead, so the same primary gets the new generation. Shown only in the simulation |
| On 128 overloaded cores the sealers went through 17 terms in 21 s, without a root | Probably each new leader was too busy to send its heartbeats in time | From the third brief leader on, each gets 0.6 s more, up to 3 s in all. In the simulation that is at most 10 changes for 45. Not run on real machines |

At first a pulse named every silent peer. The test of a node that stalls now and then failed over: the observer with the shortest grace decided for all.
We did not lower the wait after which a disk counts as stuck. A hiccup of half a second would then move a node's primaries, where an interim seal moves nothing.

| Slowest write at 80,000 a second, s | Before its change | After |
|---|---|---|
| A machine dies | 4.0, 4.49, 4.4, **7.9** | 4.4, 4.4, 3.9 |
| The leading sealer dies with it | 4.1, **7.0**, 4.0, **7.2** | 3.5, 4.45, 3.4 |
| A disk drops to 10 MiB/s | 4.4, **4.6**, 4.4 | 3.1, 4.2, **4.8** |

The last two deaths of the first run came while the node before was still recovering, or had only just. The disk of 4.8 s turned slow 25 s after another had recovered, and most of its shards failed over 4 s after the first, which fits the
rule for several slow disks. We did not repeat that one. A restarted node served its 384 shards after 8 to 16 s. Through the six deaths and returns of the second run, nothing was refused, and each ten seconds had a p99 of at most 2.9 s
for acknowledgements and 31 ms for reads. No primary failed over without a fault.

Without any fault, some write misses its seal every 10 to 20 s on these machines, and so takes 4.1 to 4.6 s. That is about the target itself. Interim seals for every
late batch would remove it, but a large registry always has one, and would seal twice as often for good.

## The timings

A primary sends its followers a pulse twice a second. Other nodes that share a shard send one every 1.5 s, and all send four a second while they are busy or anything is amiss.
A pulse has its sender's boot and epoch, when the next is due, whether its disk is slow or stuck (full, or a record has
waited for it for 1 s), the shards that it is not ready for, and `Deaf`: it takes the receiver for dead.

A member complains about a primary when

- its connection breaks, or its pulse is 0.55 s late. A peer that has lately been late gets twice that much more, up to 3 s, unless another has given it up;
- its disk is stuck while no other in sight has been slow for 30 s, or it is stuck or epochs behind for 4 s;
- it has been deaf to the member for 1.5 s;
- it has sent a bad batch, or one that was judged too long ago to be sealed (R17);
- its pulse shows another boot than the one granted, or that it is not ready for the shard; or
- a batch stays unsealed for four epochs and 8 s.

A primary complains about itself when it cannot lead, its disk is stuck, or it hears no healthy member that is
ready for the shard. In the last case it refuses writes with `no_quorum`, as does any node whose notice is 6 s late.
Two complaints within 1.5 s bring a grant at once, without waiting for a seal. A complaint is repeated four times a
second at first, and once a second when it has stood for four. One that changes is sent at once.

From 128 nodes on, each also keeps a connection to its next home, which tells it when its own falls silent.
A sealer that is silent for 0.6 s is named to the others' nodes, which tell their peers, and its own nodes move at once.
For an epoch after either fault the leader makes **interim seals**, a fifth of an epoch apart, and a new primary closes its
batches at once. They are epochs like any other, and the regular ones keep their times.

## Distant sites

With the leader's site cut off, [1.2 s passed](nearest-copy.md) between the election and the grants. A new leader proposed nothing until its first entry was kept, which takes two round trips.
It also threw away the grants that it had made meanwhile, and made them again only 0.3 s later, at the next complaint.

These are the slowest writes in the simulation, over five moments of the cut, with three and with five sealers. The columns are the round trip between the two sites that are left.

| | 90 ms | 150 ms | 220 ms | Mean of all |
|---|--:|--:|--:|--:|
| Before | 4.5 | 5.4 | 6.4 | 4.9 |
| The grants are held until that entry is kept | 4.5 | 5.1 | 6.3 | 4.7 |
| The same, and interim seals are spaced from their proposals | 4.5 | 5.4 | 5.8 | 4.6 |
| **The grants are proposed at once** | 4.5 | 5.1 | 5.8 | 4.5 |
| The same, with that spacing | 4.5 | 5.1 | 5.8 | 4.5 |

Two guesses gained nothing: that homes should repeat recent complaints to a new leader, and that nodes with late notices were moving to the dead sealer. [What is left](bugs/far-leaders-site-holds-writes.md) is round trips.
