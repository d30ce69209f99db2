# One measured delay for each node

## The problem

A dozen tests said that a node was behind, and they disagreed. At the full size 88% of the missed seals were on a tenth of the machines, which kept their primaries.
On 24 dense machines, one that lost a third of its time led 43 shards, where the mean was 35.

The chief sign was that a batch had waited a second for a core. But a round takes its shards at the pace at which the node computes them, and its senders are then made to wait.
So **a full node has a long round, and next to no queue.** Once the sign did show, a node with full-size shards was watched for 12 s more. And a node that a preload had made late was left without primaries for up to three minutes,
so that the others were at their bound when one of them needed help.

## Why one slow member of three makes a write late

- **The primary has no stand-in.** Only it has the terms that a seal needs, and it answers the client.
- **On dense nodes the first backup has none for a second.** The other [stands by](aids.md), and computes only when the state diff is a second overdue. That is in time for the next seal, so the write takes up to 3 s.
- **After a loss, both members that are left are needed,** since a learner cannot attest.

Stalls alone do little harm. With three of twelve nodes stopped for 30, 40 and 50% of the time, in pauses of 0.25 s on average, 0.15% of the writes were late in one run. Writes are late when a primary has more work than time.
So we move work, and did not build a quicker repeat of it. That would come 0.2 s before the seal at best, and would read pages on nodes that are busy already.

## The figure

It is the length of the node's round, and the longest that a batch then waited for its check, a core or the log. The node reports the median of the last three seconds, with each seal.

| How it reaches the leader | |
|---|---|
| A new field in the report | It needs a new format |
| A new message | A home of the last release would not pass it on |
| The sealers time the attestations | They do not know when a batch was closed, and backups keep theirs waiting on purpose |
| The low bits of the wait for the log | Those of an old node would be noise |
| **A `Lag` for a shard number that cannot exist** | Built. The last release passes it on unread. For a node that sends none, the leader takes its busy time, or its old bit |

## What follows from it

[The manual](../docs/failover.md#slow-nodes) has the thresholds. A slow node now has a quota of primaries, where it once counted as leading more than it did. So its shards go at once to any member with time, the slowest node's first, and come back as fast as its delay allows.
One that is behind loses a shard with the seal that prefers another member, which saves a beat. The ration of hand-backs shrinks with the delay.
A learner that is whole takes its seat if a remaining member is slow. Copies go to nodes without a quota where they can, and come from the less busy member.

| Test | Now |
|---|---|
| The report's bit, its median, the busy time beside the median, and the count of nodes that the others have time for | The delay, for relief, recipients, hand-backs, strain and the choice of caches |
| The queue's own *behind* and *late*, and a complaint's *behind* | One threshold of the delay, for the gate, flow control between peers, standing by and complaints |
| A slow disk | Kept. It acts from 0.4 s, covers a store that hangs, and names the cause for operators |
| Lost cuts, as behind a thin link | Kept. Such a node is idle, and has no delay |
| The window, the store's backlog and the gate's debts | Kept. They say how much to admit, and not whether the node is behind |

## Measurements

[`research/delay`](../research/delay) has twelve nodes on three shared cores, with 4 million records, too little memory for their backups' pages, and 9,000 writes a second. From the twelfth second, some get only a share of the CPU time that the median node was using.
"Before" is `ac0d8c3f`, and "after" is that with these changes alone. They ran in turns, on a machine with much other work. These shards are small, so "before" had none of its 12 s of watching.

| | Before | After |
|---|---|---|
| **Three nodes get 110, 85 and 65%:** late writes in 40 s, % | 1.51, 1.61, 2.57 | 1.05, 0.34, 0.92 |
| Refused | 695, 1,450, 2,792 | 778, 0, 84 |
| The slowest write, s | 5.9, 5.8, 6.7 | 5.6, 4.9, 5.8 |
| **One gets 70%:** late writes in 28 s, % | 1.02, 0.34, 0.61 | 0.46, 1.00, 0.10 |
| The slowest write, s | 5.0, 4.1, 4.9 | 4.4, 5.4, 4.1 |
| **Two get 120 and 100%, and a third is off for 60 s:** late writes in the worst 10 s, one run | 4.4% | 2.0% |

The CPU time for a write did not differ by more than it did between runs. We did not time the parts alone, but for the learner's seat: in the simulation it takes late writes beside a busy member from 6.7% to under 1%.
The choice of a copy's two ends was not timed at all.

On 24 dense one-core machines, plain writes alone were sealed at 39,700 a second with none late after the first 10 s, in one run. That is 407,000 for 246 nodes, and owes most to cheaper writes and quieter hosts.
In an earlier run at 28,200, most nodes had delays of 0.2 to 0.4 s, and those that lost 30 to 40% of their time had 0.6 to 0.8.

## Wrong guesses

**That moves are cheap, and the figure steady.** Both hold for small shards and plain writes. The first version acted on each report, from 1.25 times the median. On the dense machines, with transactions and a hot shard, the delays of like nodes ran from half the median to twice it.
Relief chased that, and left nodes with 0 to 62 primaries. Each move has its new primary read the shard's pages, and one that leads too much has no memory for them. At 30,000 writes a second 15 to 24% were late, where the build without it had 6% at 34,000.

| In the planner's model of that scatter, with a median of 0.45, 0.65 and 0.9 s | Moves in 200 s, of 768 shards |
|---|--:|
| Each report counts | 561, 2,439, 1,131 |
| **An average over six plans, from 1.4 times the median; at once only from three times** | About 80 at most |

One stall of 2 s also fills two of the three seconds, so large shards now wait for a second plan.

**That a node which is behind should always give up everything.** With all nodes at 0.8 s, one was left idle, and late writes rose from under 1% to 17%.

**That a long wait should end a backup's waiting for company, and that the delay should choose which backup attests.** Both were built, and taken out untimed. With that scatter nearly every dense node would have lost its company, and the backups would have kept trading places.

**That a node without primaries has time.** On the dense machines it was as busy as the others, presumably with the attesting, the hot reads and the copies that then go to it. So relief cannot help once the median machine is full.

## What stands in the way

- **The slowest write beside a node that drops to half speed is 4 to 5 s, where 3 are wanted.** A write that misses one seal takes up to 2.9 s already. A move that began at that very miss would have it sent again for the seal after, at about 3.1 s.
  We take two seconds to see it and up to two for the next beat. So only a node that keeps its own shards in time could hold 3 s, and at 70% of its need it cannot: those and their reads are about 63%, and it still checks and logs all other batches.
- **With 2 of 24 dense machines and the leading sealer off, 25 to 53% of the writes were late,** under the production mix. The machines were 60% busy before, and 80% busy and 13% stolen then, all alike. There was no time to move work to.
  Copies were 4% of each core in the nodes, and reads of pages that were not in memory 3%. Late writes doubled when the copies began, 30 s after the loss.
  We did not slow those, since the target for three copies leaves room for only 1.6 times the time, and a shard with two is at risk meanwhile.
- **The first seconds of a load** give a few dense nodes delays of 2 to 3 s, and made 3.5% of the first 10 s late at 40,000 a second. We did not find what those nodes do then. They lose their primaries for about a minute.
