# A fixed schedule of seals

## The problem

A write waited almost two seconds unsent, and then had 0.3 s to pass its backups, the sealers and everything between. If it missed, it waited two more, and broke its limit of 3 s.
So the lead before the seal was all the slack that there was, and it was paid for in every write's latency. Eight mechanisms had grown around that: a forecast of the lead, early rounds, stretched rounds,
longer rounds for slow disks, shards that offered early, a window that narrowed before each seal, halved epochs, and interim seals with three triggers.
At the full size 4% of the batches still missed, and 9% of the acknowledgements were late on machines that were half idle.

## What was built

Time is a grid of half beats. The leader seals on every beat, and on the offbeat between two if any cut waits. That one rule serves both candidates, which differ only in when a node closes its batches.

1. **A round after every beat and offbeat.** A write waits a second for its batch, and that has up to 0.9 s to be sealed. A miss costs one second, so it is still within the limit.
2. **One round just before each beat,** for a light node. A cut that waits at the offbeat is then a late one. A node with more than 0.1 s of work in a round, or with a recent miss, behaves as in 1.
   It has to: its work would not fit in a lead that keeps the p99 under 2.5 s. So at the peak the two are the same.

A round takes its shards oldest first, at the pace at which the node computes them. Writes then gather in their shard, for free, and not in the queue for the cores.
Nodes begin their rounds at different times, by their numbers. While transactions wait, all begin together, since one that came between two nodes' rounds would be offered in vain.

## Measurements

The machines were shared, and each figure is one run of 10 to 16 s unless two are given. "Before" is the commit before the change. [research/seal-schedule](../research/seal-schedule) has the script and the second schedule.

| | Before | First | Second |
|---|--:|--:|--:|
| **Three nodes on four cores, 15,000 writes a second:** p99, s | 2.60, 2.47 | **1.83, 1.83** | As the first |
| The same: nodes' and sealers' CPU for a write, µs | 143, 134 | 146, 134 | As the first |
| **Four one-core nodes, 1,500 a second:** p99, s | 2.35 | **1.80** | 2.35 |
| The same: CPU, µs | 242 | 279 | 267 |
| **One of those is stopped for 80 ms in every 100:** p99 and the slowest, s | 3.68, 4.36 | **1.82, 1.87** | 2.33, 3.14 |
| The same at 6,000 a second | 2.57, 3.02 | **1.80, 1.87** | 2.19, 2.79 |
| **Kept history, 10,000 a second on three cores:** p99, s; late | 2.60; 0.6% | **1.82; none** | 3.99; 12.5% |
| The same at 20,000 | 3.40; 1.6% | **1.89; none** | 1.89; none |
| **80 small nodes on three cores, 1,600 a second:** p99, s; late reads | 2.62; 1.9% | 2.05; 1.9% | 2.55; 3.0% |
| The same: CPU, µs | **610** | 1,013 | 748 |
| **130 on four slower cores, 2,500 a second:** late acknowledgements | 8.4%, 4.1% | **None, none** | 3.0%, 0.8% |
| The same: late reads | **8.7%, 7.1%** | 30%, 20% | 20%, 20% |
| The same: CPU, µs | **835, 788** | 1,287, 1,180 | 1,230, 1,212 |

**The first was chosen,** since it has fewer late writes in every row, and the second breaks 3 s beside a slow node. Where some node always misses, the second has its offbeats sealed and its batches doubled too,
and it keeps the old weakness that a miss is late. Its dated batches close just before the seal, where a miss costs a rollback. That row was measured before dates were forecast from the clock.

**The price is on many small nodes.** There a batch and a notice cost far more than their writes, and both have doubled. The 80 nodes took two thirds more CPU, and where that filled the cores, more reads were late than before.
A run of 3,000 nodes showed the same: 0.1% of acknowledgements were late at 20,000 writes a second, from 1.9%, but 24% of reads, from 10%. Spreading the rounds over the whole second, and not over half of it,
brought the 130 nodes' late reads from 30 and 20% to 13 and 11%. [Quiet nodes](quiet-nodes.md) has what was done about light nodes afterwards.

On twelve nodes of full density no acknowledgement was late, the p99 was 1.85 s, and 0.1% of reads were late.

Three other shapes of the round were tried at 15,000 a second. Taking the shards at half the pace cost 5% more CPU, for smaller jobs and more fsyncs. Beginning at 25% of the gap gave a p99 of 1.66 s, and that much less slack.
Taking all shards at once gave 2.03 s, and the CPU was 5% more in one run and 7% less in the other.

## Why the prototype made reads slower

It had every node close all its batches 0.1 s after the seal. That is when nodes check the new root and its terms, prove the answers, and store the sealed batches. The old schedule kept those two kinds of work 1.5 s apart.
A probe of reads by their phase shows the first tenth of a second after a seal to be the slowest under either schedule, at two to three times the rest. With all rounds at 0.1 s that lasted into the next tenths, and came twice as often.
On the 80 small nodes the prototype's timing made 9.9% of reads late, and the same work with the rounds apart 1.9%. On three large nodes the difference was within the noise.

## Transactions

Every seal now ends a round of offers, so they have 0.9 s twice in a beat, where they had 0.3 to 1.2 s once. An offer is good for one epoch only.
A shard that needs more than a second would therefore never commit one, as long as other shards' writes had each offbeat sealed. It says so, and the leader leaves the offbeat out.

- We first had a shard learn that from its misses alone. That took over ten beats, since each miss first cut the budget, which is the cure for another cause. The node now also adds up its quickest notice and its quickest fsync.
- Such a shard has to offer in the first append after the notice. A batch of plain writes before it made it miss again.
- Backups got no receipt for an offbeat, and without one a primary has the benefit of the doubt. So a primary that showed offers which nobody seconded kept its shard, and its honest partner lost one. They now ask at every seal.

While one slow shard had transactions, plain writes everywhere could take 3 s. [Its offers now name a later epoch](one-commitment.md#slow-shards), and the offbeat is sealed.

## What counted epochs

Interim seals had been rare, so much code counted epochs to mean time. Each place was read. The ledger already counted beats for the window, pins, bans, leases and holds.

| Now in beats | What would have happened |
|---|---|
| The reads and writes that a node reports | The planner saw half of each rate, and gave a hot shard no help |
| The planner's rests, the age of a report, and the gap between hand-backs | Each was half as long. Its ring of past needs also had only every other place filled |
| How far a node or an archive may lag, and how early a request id may be | Reads and writes were refused sooner |
| How long an appeal has waited | Primaries lost their shards in half the time |
| The root log on nodes, and the sealers' caches of tables | They covered half the time |

One more place assumed that no seal comes between two plans. The planner learned of a split by seeing it reserved, but one can now be reserved on a beat and sealed on its offbeat.
The lower half of a log then still counted as growing, and was split again. `TestAppendsLeaveFullShardsAndPagesGrowWhenNumbersRunOut` showed that. The planner now goes by the epoch of the split.

A notice listed each interim seal of the last 76 beats, and now has them as runs. Released clients count beats nowhere, and their tests pass against a busy registry with the default interval.
A registry whose beats are a second apart or less has no offbeats. With a threshold of 2 s instead, an interval of 1.5 s would have answered more slowly than the default.

## Wrong guesses

- We expected a grant to have to wait for the seal of a cut that was already attested, as in the prototype. In the simulation a killed node's slowest write takes 2.2 to 2.6 s without that, so it was not built.
- The window for a slow link had relied on early rounds. Without them it grew back between two late refunds, and a starved link carried a third less. What late refunds take off now fades over 6 s, and not over one interval.
  In the simulation, five links of 200 to 400 kB a second then carried 23 to 92% of what they could, 66% on average. Before the new schedule it was 37 to 81%, and 57%. With a fading over 2 s it was 53%.
