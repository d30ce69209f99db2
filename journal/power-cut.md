# Where the first 90 s after a power cut go

## The problem

With [a quick start](quick-start.md) and [a scheduler](scheduler.md), the limits were still not back 150 s after a power cut, on twelve dense nodes or at [the full size](where-the-time-goes.md).
A node there gets about 56% of its core, since the host takes 14% and the network's tunnels 26%. Its load takes 26 to 36%, and 40% beside a hot shard.

**The floor.** A start needs about 15 CPU-seconds before a node serves all that it leads: 2.5 to open the store and load the lists of pages, 2 to 3 for the terms, 3 to hash a third of its pages, 4 for the first touch of their memory, and 2 for past epochs and the backlog.
With all of the node that is 27 s. With only what a load of 36% leaves, it is 75 s. The other two thirds of the checks take 5 s more, and no request waits for them.

## What the runs showed

The first five rows are from the logs of the full size. The last is from 60 nodes that had the first five changes.

| Seen | Cause | Change |
|---|---|---|
| A fifth of the shards went to another than their preferred member. A twentieth of the nodes led 62 shards and not 33, and needed two minutes to hand them back | The first member to be ready got the grant. The preferred one is the last, since its replay makes the shard's terms | The others wait for it while it says that it is starting |
| 4,400 further grants, for batches that had grown too old | A node led all its shards at once, and their first batches waited in one queue for terms | It leads a shard once it has the terms. If batches take over a tenth of its time, it checks the shard first too |
| Shards got learners, though no node had failed | Each grant counted against the old primary's node, and 30 s of those made it overdue | Only a primary that has failed in its present boot is unsettled |
| Batches spent twice their usual time on pages, at half the rate of writes | An unchecked backup used no aids, so all three members read each changed page. And an aid that was 2 s late turned aids off, for up to 512 epochs | It uses them while the other backup keeps up, and waits 6 s for an overloaded primary |
| A led shard's pages were read three times: by the check, by the writes, and ahead of them | The check cached nothing | It caches the pages of a shard that the node is to lead |
| Ten nodes had checked 5 to 21 shards after 70 s, and most others 30 to 90. Their shards had most of the late batches | They had up to 1,200 requests a second for keys that they did not hold. The Go client took every read that was refused as `recovering` on to its seeds | Once that has been in vain, one such read a second goes to the seeds |

We had read the status's "lacks a third copy" as repairs. The nodes made 0.6 repairs each, and the rest were replicas that waited for their check.

**The seeds** are the only one of these that grows with the registry. No run on one machine could show it, since four nodes are all seeds, and no share of a scheduler helps: a refusal costs nearly as much as a proof.
[The budget for retries](retry-budget.md) bounded how many requests were sent, and not where they went.

**Aids and undiscovered damage.** An unchecked backup that takes a change on the primary's word may lack that page. So it does that only while the third member, which then has the page too, keeps up.
If that one stops a moment later and the primary loses its disk, the logs still mend the page. `TestAidsBesideUndiscoveredDamageLoseNothing` does just that.

## The order

[A rush](rushed-start.md) has since taken the place of this order on loaded nodes.

| Option | Until the limits hold, by a model of the shares above | |
|---|--:|---|
| All shards take writes at once, and batches go first | About 115 s | The checks get what the writes and the refusals leave |
| All take writes at once, and batches and checks share | 70 to 90 s | What we had. Every write is late meanwhile, and batches that grow too old are wasted |
| **A loaded node leads each shard once it has checked it** | About 50 s | Chosen. A node with time to spare still takes writes at once |

The scheduler changed with it. Checks have one turn beside a batch on one core, and not two. While batches are behind, upkeep pays for its waits for a core, since 15% of a core was over a quarter of such a node.
And the gate no longer takes it that a process gets a quarter of its cores.

## On one machine

`research/starts/cut.py` has four nodes of 11 million records on one core, with 1,110 writes, 280 reads and 250 hot reads a second. That is a fifth more work than one full node has. A real-time loop takes a share of the core.
Each row is one run on a machine whose load average was 50 to 300. The same load took 27 to 50% of the core from run to run, so **only the large steps mean anything,** and we cannot say what each change gains by itself.

| Build | The loop takes | The load takes | Grants for 40 shards | Late acknowledgements after 60 s | After 80 s | Replicas that serve then, of 120 |
|---|--:|--:|--:|--:|--:|--:|
| Before, with a session for each node | 20% | 27% | 51 | 23% | | |
| Aids, the cache, and a first rule for the preferred member | 20% | 45% | 41 | None from 40 s on | | |
| Before | 45% | 42% | 166 | 100% | 100% | 73 |
| As in the second row | 45% | 40% | 66 | 92% | 17% | 84 |
| The same, but the check caches nothing | 45% | 41% | 164 | 100% | 100% | 53 |
| And upkeep gives way, and the gate knows a small share | 45% | 48% | 107 | 100% | 99% | 44 |
| And a node that is a third busy checks first | 40% | 29% | 73 | 97% | 94% | 52 |
| Every node checks first | 40% | 50% | 48 | 93% | 53% after 70 s | 62 |
| The same, with twice the share for reads | 40% | 33% | 44 | 78% | 51% after 70 s | 53 |
| A node that is a tenth busy checks first, and the client spares its seeds | 40% | 28% | 47 | 89% | 67% | 63 |
| **And jobs stop yielding sooner, and the window waits** | 40% | 33% | 48 | 4% | None | 120 |

The last row has two more changes, which the row above it showed to be needed.

- **On a full core the lag settles where jobs stop yielding,** and that was 1.5 s, which is more than a write has to spare. It is now 0.5 s.
- **Every epoch that a repair had skipped seemed to have one copy,** since an unchecked member counts as none. Nodes checked and copied such epochs with half of the time for upkeep, ahead of the checks that would have shown them to be safe. That now waits for the node's checks.

**That run was a lucky one:** first touches of memory took 2.5 s in it, and 4 to 7 s in the others. Two more pairs, in turns, had 34 and 41% of the acknowledgements late from 70 to 80 s without those two changes, and 26 and 31% with them.
So they gain a little, and on this machine the limits were back within 80 s in one run of three. The old program had all of them late then, with a little more of its core taken.

In the good run the four nodes had 47 CPU-seconds in the first 80 s. In as long without a fault their load takes 26.

| CPU-seconds | |
|---|--:|
| Checks, with the first touch of led shards' pages | 10.4 |
| The read port, with its refusals | 7.4 |
| Reads' pages and openings | 6.3 |
| Batches, with the terms | 6.0 |
| Go's scheduler | 5.1 |
| The loop and the logs | 3.4 |
| Opening the stores, and loading the lists of pages | 2.3 |
| Peers | 1.6 |
| Caches, past epochs, commits, the collector and the rest | 4.5 |

**Whether the check should cache is not settled.** On the 60 nodes the first touch of that memory was about 60% of such a check, or 4 s a node. Without it the led shards would all serve about 15 s sooner.
But the writes and reads then pay for the same memory, with about 4% of the core for two minutes, just when the node has least to spare. The one pair of runs above favours caching.

## A node that returns

A member that had been away for 30 s had learners, and a shard with learners was handed back at once, checked or not. So the node led shards while it caught up on the others.
It now gets none back until its last check, and stands by meanwhile. On the same four nodes, with a quarter of the core taken:

| One node is off for 60 s | Late acknowledgements in the worst 5 s | The slowest | All its replicas serve after |
|---|--:|--:|--:|
| Before | 25% | 4.1 s | 30 s |
| After | 2% | 3.3 s | 30 s |

Those are single runs, and 5 to 16% of the reads were late for 15 s of the second. When a node stayed off, its 30 shards were copied with no late write.
Seven kills at different times in a beat, with two nodes on a core and 3,000 writes a second, had slowest writes of 1.9, 1.9, 1.9, 1.9, 2.6, 2.6 and 2.8 s.

Repairs no longer halve their turns when batches are late, and compactions no longer rest after a failover, since both are upkeep. The lull of small commits and the rests of the scrub and of the hold's count stay, as they bound the work of an idle node.

## What stands in the way

- **On 60 nodes, with all but the client's change, the limits were not back in 190 s.** The hot shard had broken them before the cut, and the seeds were starved.
- **A late read costs more than one in time.** Its client asks a backup, which has no leaves or pages ready. On one machine reads took over twice their usual CPU for as long as the node was full.
- **Reads of epochs from before the cut** took 4% of the core, for a tenth of the reads, and go on for the five minutes of the window.
- **First touches of memory** cost 2 to 5 CPU-seconds a gigabyte on virtual machines, and a full node fills three.
