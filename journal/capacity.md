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
