# What a dense node's return costs

## The problem

[At full density](full-size.md#faults-at-the-full-rate), a one-core node that was away for a minute needed 190 s to catch up. After a power cut everywhere the limits had not returned in 140 s.

We reproduced both with three one-core nodes of 20.5 million records in 56 shards and 1,680 MiB, at 2,000 writes and 500 reads a second. The values had 24 bytes, to fit the disk.
From the fault on, a busy loop left each node 45% of its core, as the slower machines have.

## The floor

R10 has a start hash every key and value hash, so a restart costs by the records, whatever was missed. We kept that. A replica that served before its check could count as a copy while its disk lacked pages.

| CPU-seconds | Floor | Now |
|---|--:|--:|
| Hashing: three blocks for each record, 65 ns in the vector kernels | 1.3 | About 2.8, with reading and merging |
| First touches of 1.4 GB, which these virtual machines make dear | 2.7 | 2.7 |
| Replaying the store's log, without those | | 1.0 |
| Commitments, and the terms of led shards | 0.5 | 0.5 |

That is 7 s, or 16 s on such a core, with no load at all. The WAL's replay did not show. Refusing and answering the readers' retries took about 30% of the core meanwhile.

## What was wasted

| Found | Change | By itself |
|---|---|---|
| The check made an item of every row, and built each cell's fences | It takes stretches of rows, and writes cells straight into the lanes | 186, 233, 170 ns a record became 141, 170, 135, in turns (`BenchmarkLoad` in `node/repair`) |
| Led shards were read ahead before their check, which emptied the cache and read them again | They are not | 10% of a start's profile |
| All nodes checked in the order of the shards' numbers. The member that was ready last knew of the quorum first, and got the grant. So the slowest node led most, fell 8 s behind, and lost them again | Each checks by its seat, so a shard is first ready on its preferred member. One that has just got a shard leaves it to that one for a second | The most primaries on one node fell from 40 to 21, and the computing delay from 8 s to 0.8. The time to the limits hardly changed |
| Four urgent checks starved the batches. Made patient, they were starved by readers | Two run, and are urgent only while no batch is computed | Only with the next row |
| No old epoch had terms, so a tenth of the reads each derived some, for a whole window. That was 14 to 18% of the profile, and 21% at full size | A primary saves [coarse terms](opening-terms.md) in each epoch's file, 1.8 KB for a full shard. They are checked like a peer's copy, in the pairing that the read needed anyway | With the row above, and a window of 75 epochs: the limits returned after 28 s, and before not in 80 |
| A replica that was only cut off read all its pages | It reads those whose digests differ, unless an abandoned commit or repair has left rows | The paused node below |
| A new primary read its heads ahead, and spilled to make room, beside its first cold batches | The tidier rests for an epoch and a half | The last row below |

## Results

| Seconds | Before | After |
|---|--:|--:|
| All are killed: until every replica serves | Over 60 | 35 |
| The same: until acknowledgements and reads are in time | Over 60 | About 35 |
| A node is paused for 20 s: until it serves all | 16 | 5 |
| A node is killed for 20 s: until it serves all | 36 | 25 |
| A node is killed: the slowest write, without and with the tidier's rest, in turns | 4.40, 4.40, **15.0** | 4.40, 4.40, 4.36 |

All but the last row are **one run each**, on a machine whose load average moved between 25 and 55. Three earlier kills without the rest had taken 6.4 to 6.6 s, and one 4.4. None of this has run on many machines.

## Options that we left

| Option | |
|---|---|
| Caching no heads during the check | It puts off 1 s of first touches, which the backlog of writes would then pay |
| Deriving the window's terms in the background, each from the next | By estimate 10 s of CPU time at full size, just when there is none |
| Backups save terms too | Three times the bytes, which would be 3% of what a write stores. A shard whose primary has changed still derives |
| Refusing old epochs during a start | The cost would only come later |

## Two machines at once

A shard that loses two members refuses writes until it has two again. That takes the silence, two plans, a seal for the learner, its copy, its report, a seal for the swap, and a grant.
The 20 to 23 s that were measured fit those steps, most of which take an epoch. We did not shorten them.

## A starved node

One node of a `-race` build on shared cores [was still recovering after 150 s](check-after-speed.md). Every store in that run [lagged by several epochs](bugs/lagging-stores-hide-recent-epochs.md), so repairs came too early for their peers.
Those now serve overdue cuts too. In a new `-race` run on shared cores, the cluster was whole within 7 s of each of six rounds of overlapping faults, with no data race.
So starvation is the likely cause, but without the first run's stacks a hang is not ruled out.

That run's checker did fail it, twice over. One old epoch was unprovable after four lost disks, and 23 writes with ids 55 s old ended `id_too_old` after two. R16 and R7 allow both once every copy is gone. We did not trace whether every copy was.

## Two smaller faults

- A replica that had given up a missed cut asked for it again in every epoch, and its repair waited for each answer. Twelve returning nodes logged that 7,000 times. It now asks once.
- Only a commit or an epoch started the tidier. So with no sealer up, a lost spill was never taken from the log again, and its shard never recovered.
