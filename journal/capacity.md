# Placement by measured capacity

v0.1.0 took all nodes to be alike. On 16 machines one slower node made 62% of the refusals while the cores were 54% busy
(from the design study). Leading a shard, with its reads, is about 45% of what its three replicas cost. So a node of half the
speed that leads nothing does 55% of a mean node's work in 110% of the time, and nothing need be copied.

## What to measure

| Measure | Why not |
|---|---|
| The process's CPU time | A neighbour or a quota makes it *fall* |
| The machine's idle time | Blind to a quota, and any background job at the lowest priority reads as 100% |
| A short calibration loop | The scheduler favours a task that has just woken, so it misses a neighbour |
| Late batches | They come only once the tail is hurt, and stop as soon as it is relieved, which invites flapping |
| **The share of the time in which its cores have a bulk job** | Chosen. Those jobs yield to everything else, so they stretch for every one of these causes |

For the disk it is the longest wait of a log record. Both are the median of three epochs, and are compared with the median node:
when all are busy, moving work helps nobody.

## What to do with it

A slow node is counted as leading more than it does, and the planner's usual evening out does the rest. A separate rule for slow
nodes would have fought that one. The handicap is computed from what the node leads *now* and how far it is above the median. Adding a
step each epoch would overshoot, since a move shows in the reports only three epochs later. It shrinks only while the node is no
busier than the median, so a node that has been relieved just enough stays as it is, and the planner's tolerance gives 20 epochs of
hysteresis. A disk looks well as soon as it is spared, so it gets a minute's probation.

Evening out changes 32 primaries an epoch, which would take half a minute for a node with 500. Relief changes up to 256, bounded by
the terms that each recipient must make. Of a shard's two backups the less busy now attests first, so a slow node holds up no
seal as a backup either. If it is still slow after a minute without primaries, it is counted as holding more too.

The planner's state is soft. A new leading sealer starts to give primaries back, 32 an epoch, until it has measured again.

## Where it was too eager

The first version acted from 35% busy, and relieved a node down to the median. On three like machines with full-size shards and no
fault it left them leading 44, 47 and 5 shards, and in another run 41, 0 and 55. One machine was a little slower but kept up. Each move
made its recipient busy with new terms, so that one looked slow next. Now nothing happens below 65%, recipients must have room and take
at most a quarter more, and one that has just gained is not judged for five epochs. A restarted node also looked slow, because repairs
fill its cores, and led 11 of its 128 shards a minute and a half later. Reports with many unready shards no longer count.

That version aimed a slow node at 55%, and so needed a second round: the test's node still led 24 of its 64 shards after four epochs, and ten more
moved at the tenth. The median of three reports is the lower of the first two high ones, and the handicap ignored that the recipients gain what it sheds. Counting
that gain alone left 18. Aiming at 50% alone passes that test, but lets a node that is only 1.4 times as slow give up one more shard much later. With both it leads 9 after three epochs, and rests.

## On real machines

Eight servers of four cores had 1,024 shards, and one node was confined to two cores. At 115,000 writes a second the p99 of acknowledgements was
2.9 and 3.5 s in two runs, against 2.9 s with all cores, and no write was refused. The eager version had refused 3,147 at 95,000 with no fault.

**A gain over v0.1.0 is not shown.** By a mistake in our script its node kept all its cores at that rate. Offered 150,000 for 24 s, the new build sealed 123,600 a second
with all cores and 122,600 with the slow node, and v0.1.0 121,100 and 122,600. So the slow node was not what limited either. That relief
raises the peak, and that replicas follow, rests on the planner's tests against a model of the nodes.

## Half speed

One machine of 16 at half speed should cost at most 10% of the peak. Sixteen one-core machines had 512 shards, and a real-time loop took half of one's core.
We judged by acknowledgements and refusals only: the p99 of reads was 30 to 150 ms with or without the slow node. An attempt on two-core machines was void, because the load's machine lost 39% of its time to its host.

At first 49,300 writes a second passed without the loop and 34,000 with it, so 31% was lost. Near the peak no recipient has room, so the planner moved nothing.

Now a node reports that it is *behind* when a batch has waited half an epoch for a core at the seal, in two epochs of three. While at most one node in eight is, it is relieved like a
slow disk, whether or not the others have room. Its replicas begin to move after ten more seconds of lagging. A threshold of a whole epoch failed, because flow control holds the wait near 1 s: it took 80 s to shed the
primaries, and moved no replica.

| Run | 60 s with no slow node | Then 160 s with it, at 90% of that |
|---|---|---|
| 1 | 47,000 a second, p99 2.62 s | 6,206 refused in the first 20 s. Then p99 2.5 to 2.8 s |
| 2 | 49,300, **3.99 s, 15,000 refused** | **73,773 refused (1%), 3.6 s and worse** |
| 3 | 47,000, **3.14 s** | **66,311 refused (1%), 12.6 s** |

So **the target is not met**. Commit 732e276 says that the cluster holds 90% of its peak, which was true of the first run only. In the other two the rate was already past the peak without the slow node,
so they do not say how much it costs. There the node shed about 30% of its replicas, and was given some primaries back.

## Halves of a split

While keys under one prefix grew at 20,000 writes a second, two of five nodes led 50% of the records each for the whole run. A primary
changed only on a "settled" shard: under the split rate, with no learner, and two epochs old. A shard that keeps splitting is never
that, but those conditions are for copies, and a change of primary copies nothing. Without them no node led over 26% from 20 s on,
when there were eight halves. Only the end of a log still stays put.

## When many nodes are slow

Virtual machines of one core differ twofold in speed, and which is slowest changes within minutes. That showed two faults, each of which we then reproduced in the planner's model.

| Seen | Cause | Change | In the model |
|---|---|---|---|
| The slowest quarter of 24 machines had no room, while the median had some | A node counted as behind only if at most one in eight was. Otherwise it needed recipients under 55% busy | Up to a third may be behind while the median is at most 65% busy | Four of 16 nodes at half speed kept all their 64 primaries and stayed behind. Now none is behind from the tenth epoch on |
| In a preload on eight machines, one node led 81 shards and another none, where 34 is even | Each node that fell behind was spared for a minute, so up to half were at once, and their recipients had no bound | A recipient stops at a quarter over the mean, or at twice its share of the spared node's shards if that is more | Over 1.6 times the mean after 11 epochs; now at most 1.41 |

The second matters more since a node keeps only the pages that it leads in memory: one that leads twice its share has no room for them. We thought of making primaries return more slowly,
since each starts cold. We did not, because they return only to a node that is no busier than the median, and a skew left by a preload would then last into the run.

## A thin link

A node whose link carried half of its shards' writes was idle, reported on time, and held none of its ten replicas for as long as we watched. No measure of processor or disk can see that.

| Sign | Why not |
|---|---|
| The link's throughput | Nobody knows its capacity, and it is only one more cause |
| A member has lacked its shard for 30 s | So has every member after a restart or a wipe, and copying all those again would double the work |
| The sealer sees that it was whole and no longer is | A new leader has not seen it whole |
| **The node counts the epochs in which it has lost an eighth of the shards that it once held** | Chosen. It names no cause, so it covers those that we have not thought of |

Such a node gives up the replicas that it has lost, a quarter of its own at a time, and its burden keeps them from coming back for about half an hour. With real processes behind 5 Mbit/s,
every shard had three replicas 100 s after the link was slowed. The node gave up all ten where half would have done, since its repairs kept the link full until the last was gone.
A node that has been too slow since its start is not named. Its shards get learners after 15 minutes, as before.

**Copies.** An empty node behind 2 Mbit/s took in 55 MB to store 8. Up to 16 replies of 1.25 MiB were under way, each call had 20 s, and a reply that timed out still came, ahead of its repetition.
A window that adapts would have mended only that one caller. Now a call's clock stops while its connection is in the middle of a long message, for up to three minutes, and the node was whole
after 36 MB and 150 s. The price is that a dishonest peer can hold one call for those three minutes, if it keeps sending 13 KB a second.

## Bytes and room

A shard of 250 kB values never split, since the planner counted records and slots. It now compares bytes too. 330 MB under one prefix used to take 300, 4, 4, 4, 300 and 300 MiB of six disks, and takes 195 to 214 of each.
The split still halves pages and not bytes, so a shard whose large values lie together spends a few shard numbers before it is even.

A drain or a repair took a node without room if there was no other, which made that node refuse puts for all its shards. Now the shard waits, as `no_room`. A last copy needs 1.1 times its size
and any other 1.6. Nodes also report the memory that is left for replicas, and what each shard needs of it.

## The thresholds

The measures and the handicap above have since given way to [one delay and a quota](one-delay.md).

A node whose processor or disk is much slower than the others' hands over primaries within about ten seconds, and replicas
too if that lasts a minute, or sooner if it still cannot keep up. They come back gradually once it keeps up.
A node that keeps losing its shards' newest cuts for 30 s, as behind a thin link, is `lagging` in `status`. It gives up those replicas until it keeps up, unless over a quarter of the nodes lag.
