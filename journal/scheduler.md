# One scheduler for a node's cores

## The problem

After a power cut on twelve dense one-core nodes, the limits took about 350 s to return. The read port had 60% of the CPU, and the checks that everything waited for had 11%.
A node had 48 pacers, priorities and sensors. Each had been made for one symptom, and none bounded the share that reads or upkeep could take.

Unless it says otherwise, a figure here is one run on a machine that other work shared, and whose speed varied twofold. "One core" is three nodes with 12 full shards and a hot one, all on one core.

## The options

| Design | |
|---|---|
| All work takes one of `cores` turns, of 2 ms at most, and holds none while it waits | The first plan. Every long loop and every read of the disk would need a yield point, and curve work would lose its full lanes. It orders nothing between processes. Not built |
| A nice value for each class, and nothing else | It lends exactly, but weighs threads and not classes: six readers' threads leave a job 4%. Deep nice values also hold locks and the collector up ([tails.md](tails.md#reads-waited-for-a-thread)). Not built |
| Copies queue among the batches | A prototype. Its one wipe showed no gain |
| **The kernel interleaves, and the scheduler decides what may begin** | Built, as `sys/sched` |

Jobs keep their yielding threads, so a read of any process on the machine starts at once. The scheduler only measures, and admits:

- **Batches** start at once. **Vital** upkeep has a turn for each core, and one more. Other **upkeep** has the free cores, and beside the others 15% of the time, counting its waits for the disk.
- A job gives up its turn while it waits for a peer. The scheduler knows the job by its thread, so no caller has to say so. A turn of over 0.5 s keeps nobody out, so nothing can deadlock.
- The **lag** is how far batches and vital jobs are behind 60% of the cores that they wanted. Past an eighth of an epoch, reads are kept to their share. A read that would wait over 0.1 s is refused before its query is parsed.
- Past 0.5 s of lag, jobs stop yielding. Only other programs can cause that.

An idle node sets no timer and reads no clock for this. The simulation gives out turns with the same code, but its reads still take no time, so it has no gate.

It replaced the strain, the paces of floods and of hot readers, the ration of cold reads, four pauses of copies, the repairs' turns and three sensors.

## What we got wrong

**A job that is not running is not always starved.** We first counted all the time that a job spent off its core, which would hold reads back for a slow disk. The kernel tells waits for a core apart, in `schedstat`.
It is read only after a job has been off its core for 2 ms.

**Reads cannot have 30% beside batches.** A usual load's reads take 25 to 35% of a node's CPU. Too many writes are for flow control to stop, but the first version held the reads back instead.
Three runs in turns, on six quiet cores at 70,000 writes a second, which was just past their peak:

| | Late reads, % |
|---|---|
| Before the scheduler | 0.05, 4.7, 0.4 |
| Reads keep 30%, charged by the clock | 81, 79, 42 |

It never recovered, because a read that is held back costs more. Its client goes to a backup, which has no terms or pages ready, and needs several times the CPU. These steps followed, on two cores that could seal about 33,000 writes a second.

| Change | Offered | Late reads, % | With the gate always open |
|---|--:|--:|--:|
| Charged by CPU time, and 40% | 48,000 | 88 | |
| And backups' reads give way to the primary's | 38,000 | 86 | 13 |
| 60%, with backups' reads giving way from 30% | 50,000 | 61 | 14 |
| Backups' reads no longer give way | 50,000 | 88 | 29 |
| **And two refusals mended** | 50,000 | 20, 17 | |

The last row mended these together, so we do not know what each gains. A port shed its rounds whenever it was behind, even within its share. And a backup that had no time to derive terms said `overloaded`,
which has clients avoid the whole node, so its own shards' readers went astray too. Giving the backups' reads a low priority was wrong: refusing them doubled the requests.

So reads keep 60% beside batches, and 30% beside vital upkeep. Those of hot and cached shards, and of cold epochs, give way from half of that.

**Overdue batches starved the checks.** At first only batches stopped yielding. After a power cut they are always overdue, and the checks then got a sixth of their share: 9 to 10% of the CPU on twelve dense nodes.
Now all classes stop together. In the same change vital jobs got their spare turn, and upkeep stopped paying for its waits for a core. On one core, beside a program that took a quarter of it,
the checks then had 30% while they were vital, against 10 to 13% in earlier runs. Those had twice the load and no such program, so that is weak evidence.

**A recovering replica checked old cuts that it could not serve.** We had dropped the refusal of those while a node starts. That took 22% of the CPU, and it is back.

## What each part gains

| Part | Load | Without | With |
|---|---|---|---|
| The first version, whole | A power cut on one core: until every replica was ready | 24 s | 14 s |
| | The checks' share of the core in the second 4 s | 28% | 40% |
| | Until the steady load's reads kept their limit | About 25 s | About 27 s |
| The gate | 40,000 reads a second of a hot shard on one core, beside 2,500 writes: late acknowledgements | 61, 62% | 0.4, 0.3% |
| | Refused writes | 22,700, 25,100 | 0, 0 |
| | Hot reads served, a second | 18,800, 18,200 | 10,300, 7,100 |
| | Other readers' late reads | 7.1, 6.4% | 7.1, 8.8% |
| The first version, whole | Transactions on ten nodes and six quiet cores, 7,000 keys a second: late reads | 2.4, 2.2, 1.4% | 1.4, 1.7, 1.1% |

One of three nodes, each with a core of its own, was wiped. At 7,000 writes a second it was whole after 9 s, with no late acknowledgement and 0.13% late reads. At 15,000 that took 15 s, with 0.7% and 7.6%.
When it was away for a minute at that rate, 7.6% of the acknowledgements were late, most of them before its return. Other programs used the same cores in those two runs, and reads missed their limit before the fault.

**A scheduler orders work, and does not remove it.** After a start, batches and reads find no page in memory, and cost about twice as much. A core that was half busy is then full, whatever the order.

## Tried, and dropped

| Try | Result |
|---|---|
| Reading led shards ahead as plain upkeep, without its 8 MB an epoch | Reads' p99 went from 6 to 35 ms to 36 to 110 while it ran, in one pair of runs. We suspect the first touch of memory, which stops a virtual core whatever the thread's priority. The rate stays |
| Clients remember a node's stalls for 4 s and not 1, so that one collection sends no reads to backups | Late reads were 7.6 and 30%, against 8.0 and 18%. No gain could be seen through the noise |

## What stands in the way of a higher peak

**The peak within the limits did not rise.** We logged every read beside a profile, on two cores.

- **The first 100 ms after a seal.** At 65% busy, 96% of the late reads fell there. The sealers' openings, the nodes' retiring of cuts, the check of the epoch and the answers' proofs all run at the readers' priority, and a reader who has seen the new root waits for the slowest node.
  The check of an epoch takes 2 ms alone. It took 20 to 80 ms there, with two thirds of its CPU time in the terms that backups had been sent. Those are now checked before the seal when they have come by then, but many have not, and that showed no gain by itself.
- **Collections.** Marking takes 50 to 110 ms, on threads that do not yield. Clients then take that node's reads to its backups, and at 89% busy all reads were late for up to 1.3 s.

Neither is a job that a scheduler could put off. The first needs the epoch to be shown only once all nodes have it, or less work for each seal. The second needs a heap with less to mark, or backups that read as cheaply as primaries.

## What is not under it

[Some of these shares have since changed](power-cut.md#the-order). The lull of small commits, the rests of the hold's count and of the scrub, the warmers' own tests of idleness, and the order of shards in `cores.Queue` all remain.
The planner still gets the machine's use from `/proc`. Reads of the disk are bounded by their lines, but a flood of them that uses little CPU is not held back.
