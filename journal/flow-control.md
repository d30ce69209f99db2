# Credit from the socket to the store

## The problem

A sudden load was served worse than by v0.1.0, epochs past capacity alternated between full and empty, and a heavy preload dropped
messages between live nodes. We logged a node's window, queues and jobs every 150 ms, on four machines of 4 cores with 12.5 million records.

**The window counted a write until its seal, and was sized by what the node computes in an epoch.** But a steady load holds 1.4 epochs of
writes, most of them finished and only waiting. In the first epoch of 85,000 writes a second the caches were cold, so the window fell from
99 to 62 (in 128 KiB), where that load holds over 100. In the next epoch it was full after 0.9 s, and the cores then had no job for 0.8 s while senders
queued. What they had queued came in one burst after the seal, with no time to be read, checked and computed. So one cause explains both the cold
start and the alternation.

Three more came out of tests with a narrow link or a slow backup.

- A backup that was an epoch late, with nothing lost, was repaired all the same. It could apply batches only once it had all of them up to the
  *newest* cut. It now follows each cut that it has heard of.
- So was one whose batches were still in the queue for their signatures: its primary's stream had moved on, which was taken for proof of a loss.
- A primary sent every batch again that had missed two seals, which doubled the load on a backup that was merely starved. Batches then passed
  R17's 8 s, and went round for ever. That is how `TestANodeShortOfMemory...` failed on two cores: with its nodes stopped for 90 ms in each 100, it fails on the old code, and passes now.

## The window

| Option | |
|---|---|
| Widen it by the writes that missed their seal | Tried before ([node-pipeline.md](node-pipeline.md)). Credit still comes back all at once |
| Take no writes while a peer's queue is half full | Sees the link, but not the backup's checks, cores or store |
| A flag in the pulse for a backup that is short of room | A quarter of a second late, and one slow node would stop everyone |
| **Credit comes back when two replicas have computed the write** | One signal for link, checks, cores and store. It flows all through the epoch, so a wrong estimate of the node's speed lengthens a queue and idles nothing |

Only the last was built. The hard choice was the slower backup. Never waiting for it ends in repairs, which cost it more than the batches did. Always
waiting lets one machine pace the registry. So it is waited for only between 2 and 6 s behind. Among many nodes it owes each primary too little to
matter, and among three, where its loss leaves no spare replica, it sets the pace. A dishonest backup can use that to slow a small registry, but not to stop it.

## When batches close

Four fixed rounds, with shares from a forecast of the load, became one rule: **when more waits than the main round has time for, close the shards that
have waited longest.** It needs only the cost of a write, which is measured as jobs end. The main round also takes the oldest first, so a batch that
misses the seal has young writes, and they are answered in about 3 s and not 4.5.

Each batch has a fixed cost on three nodes, so a shard must gather for a while first. At 65,000 writes a second on the four machines, 20 s each,
one run a row, on hosts whose speed swung twofold:

| A shard gathers for | Batches for each shard and epoch | Sealed for each CPU-second | Acknowledgement p99, s |
|---|--:|--:|--:|
| 0.2 s, with the shortest main round | 4 to 6 | 6,077 | 2.96 |
| 0.4 s | 3.3 to 4.5 | 5,889 | 3.64 |
| **0.6 s** | 2.8 to 3.4 | 6,235 | 2.62 |
| 0.9 s | 2.2 to 2.6 | 6,824 | 2.99 |

Our first version gathered for 0.4 s. We had expected the fixed costs to be small, as [batch-schedule.md](batch-schedule.md) found for a second batch.

Two later finds. Values of 4 KB filled the first window with too little work to close anything, so senders waited for the main round: p99 was 5.4 and 4.0 s.
A half-full window now closes batches too, which gave 2.4 and 2.5 s in turns. And time that was reserved for a hot shard's readers moved its node's whole main
round, which a Zipf load paid for with 0.1 to 0.2 s. Now only that shard closes early.

## What reads and seals waited behind

At 70% of the cores nearly every missed seal had a collection in its epoch, and so had the slow reads. A heap of 4.5 GB is collected every 14 s. Marking
takes 0.4 to 1 CPU-second and sweeping as much again, at the reads' priority, so the jobs get a quarter of what is left. And of the runtime's eight threads the
collector took two, the jobs four and a fold one. In a trace, goroutines then waited for the last one 1.2 s in each 0.1 s, ten times as long as usual.

A node now has half as many threads again, collects just after a seal when a collection is near, and lets the third replica's work yield for 1.2 s and not 0.6. Eight machines
of 4 cores at 150,000 writes a second, 44 s each, all with twelve threads, as seen by the load machine that was not itself short of CPU:

| | Acknowledgements over 3 s | Reads over 25 ms | Epochs in which a node had 50 late batches |
|---|--:|--:|--:|
| Collect when the runtime likes | 0.50% | 0.95% | 9 |
| **After a seal** | 0.08% | 0.43% | 1 |
| The same, with three jobs fewer while it marks | 0.19% | 0.80% | 1 |
| That, and the third replica yields for 0.6 s | 0.28% | 0.52% | 3 |

Those are single runs. On four machines at 70,000 a second, read p99 was 81 and 36 ms with eight threads, 41 with twelve, 58 and 32 with sixteen and 41 with 24,
so the threads' own gain rests on the trace. Holding jobs back until the sweep had ended too was a mistake: it took over a second, and whole main rounds missed.

## Results

No run had a wrong answer, but for 21 reported when two runs of `bench` overlapped on the same keys by mistake. Each then takes the other's writes for wrong
answers: repeated on purpose, that gave 176 and 215, and none before or alone. Latencies are p99, of the worse load machine, and bold figures miss a limit.

### A sudden load

Eight machines of 4 cores, 25 million records, 130,000 writes a second for 45 s just after a new preload. The rows are in the order of the runs, and the code
improved between them. [The first design](against-v0.1.0.md) had 4.0 s, 3.6 s, and 7% refused, on other machines.

| | Sealed for each CPU-second | Acknowledgement, s | Read, ms | Refused | Preload, s |
|---|--:|--:|--:|--:|--:|
| Now | 8,890 | 2.57 | **175** | 0 | 81 |
| Now | 9,610 | 2.70 | **175** | 0 | 82 |
| v0.1.0 | 6,660 | **3.14** | **34** | 807 | 92 |
| Now | 8,870 | 2.60 | 24 | 0 | 81 |
| Now | 9,570 | 2.55 | 24 | 0 | |

A second run of v0.1.0 is void, since one load machine started late. The slow reads of the first two came in their first 12 to 20 s, and are most likely the load
machines' own. Among eight of them, only those that had ended their preload under 19 s before saw them. No preload that we looked at dropped a message.

At 85,000 a second, about half of the peak, acknowledgements took 2.50 and **2.52 s**, where the target is 2.5 and the first design had 2.81. At 170,000 they
took 2.76 s, but reads **33 ms**, and at 180,000 they took **3.17 s**. So reads now set the limit. About 8 ms of theirs is the client's wait for company.
The servers' processes then use 51% of the cores, and the machines are about 70% busy, with the test network's tunnel. **The aim of 85% is missed.**
Jobs are two thirds of the work and have time to spare, but a collection takes a quarter of an epoch's CPU at once, and the slowest machine sets the pace.

### Five times the capacity

Four machines of 4 cores kept the limit on acknowledgements at 85,000 writes a second, and not at 95,000. Offered 110,000 they decided about 105,000. Two load machines sent
54,000 throughout, and four more added 420,000 for 40 s, all with their reads. Thousands of writes decided a second, from the 4th second of the flood to its end:

| Reads are paced from | Two runs | Acknowledgements were back under 3 s, after the flood's end |
|---|--:|--:|
| 4,000 a second for each core, as before | 76, 84 | **20 s**, 8 s |
| **2,000, when they queue for their turns** | 93, 83 | 12 s, 12 s |

The cores served 3,750 reads a second each, just under the old threshold. So a flood leaves 98 to 109% of the rate that keeps the limits, but only 79 to 89% of what is
decided just past it. Epochs no longer alternate. The times are when answers came, in steps of 4 s, and the senders' own backlog lasts 2 s of them. The
third run missed the limits again from 16 s on, while we were copying gigabytes to its machines. During a flood every reader waits seconds.

### 128 cores

32 machines of 4 cores, five of which also ran a sealer, and eight more for the load. There were 8,192 shards and 100 million records, 217 slots in the median shard.
Rows with * followed the row above on its registry, and the others each had a new preload, of 80 to 111 s (v0.1.0: 183 s). Latencies are the range of the load machines' p99.

| In order | Offered | Lasted | Sealed a second | For each CPU-second | Cores in use | Acknowledgement, s | Read, ms | Refused |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Now | 480,000 | 32 s | 429,000 | 7,220 | 46% | **3.1 to 3.3** | 23 to **331** | 0 |
| Now* | 560,000 | 32 s | 497,000 | 7,430 | 52% | **4.4 to 4.6** | **30 to 44** | 0.07% |
| Now* | 640,000 | 32 s | **Sealing stopped** | | | | | |
| v0.1.0 | 400,000 | 32 s | 348,000 | 5,700 | 48% | **never** | **69 to 139** | **2%** |
| Now | 400,000 | 5 minutes | 358,000 | 6,500 | 43% | **3.1 to 3.2** | 20 to **52** | 675 in all |
| With the two cures below | 400,000 | 5 minutes | 358,000 | 6,750 | 41% | **3.02 to 3.08** | 20 to **47** | 0 |
| The same | 340,000 | 96 s | 305,000 | 6,740 | 35% | 2.84 to 2.87 | 19 to 23 | 0 |
| The same* | 560,000 | 36 s | 494,000 | 6,950 | 56% | **5.1 to 5.5** | **37 to 46** | **0.6%** |

**The target of 800,000 is missed by far.** Only 305,000 kept every limit, in one short run, and no rate had three runs. v0.1.0's other two runs were lost to
our timetable, so its best on these machines is not known. On other machines it once sealed 410,000.

The nodes are not what gives out first. **A seal's answers came 0.25 to 0.6 s after it, against 0.1 s with 2,048 shards**, and the late writes mostly come with late roots.
The sealers take 0.22 s for so many shards in `BenchmarkSeal`, and here they shared cores with busy nodes. That time comes out of the main round's lead, which also made
four or five batches for each shard. The things to try next are sealers on machines of their own, and a shorter way from the cut to the notice.

**At 640,000 the sealers went through 17 terms in 21 s with no root,** until we stopped them. We think that each new leader was swamped by repeated attestations, of which there
were ever more, since finished writes went on making room. A window now stops growing once the seal is half an epoch late, and leaders that follow each other quickly get more time.
**Only the simulation has tested those two cures.** The last row was meant to repeat 640,000, but one load machine started late, and 560,000 had not stopped the sealers before either.

## The constants

`node` and `pace` declare 101 numeric constants, where the first design had 106 and v0.1.0 had 86. The new pacing needs no fewer than the old, and other features of the same time added
more. What went were duplicates: four waits before a retry, and limits that follow from R17 or from the node's own limit on batches.

## The limits

A write takes credit when it is read. It makes room for the next when the primary has computed it and a backup has sent a **refund**, which rides
on other messages. So the **window** is the finished writes, and the least of

- what the node computes in 55% of an epoch, or [less before a seal](backfills.md). Jobs are timed by the clock, so reads, other processes and a slow disk all narrow it;
- a first window, and what was lately refunded within 2 s, less what was refunded later. That finds the limit of a link or a backup.

The whole is at most half of the node's **limit**, which is a tenth of its memory for caches and queues, from 4 MiB to 128 MiB a core.
It also leaves room for twice as many writes of other primaries, counted with the 216 bytes that each takes once decoded, and for what waits for the store.

A backup holds its refunds back while its store is far behind. What the slower backup has owed for 2 s comes off the window. One that has failed,
whose disk alone is slow, or that is 6 s behind holds nobody up: waiting for it would turn one bad machine into a slow registry.
The queue for a peer is a sixteenth of the memory, which is more than a window.

A write is refused with `overloaded` only when waiting would not help, or the window was ignored: the unsealed writes that the node leads reach the
limit, those that wait for the store reach twice that, a record has waited 1 s for the disk, or the shard's oldest batch has waited over half of the time in which it can be sealed.

## The other backup

Senders also slow down for the other backup while it is 2 to 6 s behind, unless it has failed or its disk alone is slow. If it alone has held them up for 30 s,
they ignore it until it has kept up for two minutes. A node that runs out of room drops other primaries' batches, and is repaired later.

## Shares and waits

A publisher's share is the same however many connections it has. Senders also slow down for the other backup while it is 2 to 6 s behind, but for at most 30 s. A node that runs out of room drops other primaries' batches, and is repaired later.
A read waits up to 6 s for a sealer.
