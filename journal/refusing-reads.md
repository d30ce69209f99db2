# Refusing reads at once

**The swamped Go client of this entry was undone,** since it [failed bursts that should have waited](bugs/burst-of-reads-is-shed.md). The figures below were measured with it. The rest of the design stands.

## The problem

At three times the peak, reads waited for seconds in the Go client, and then failed. On 24 dense nodes, 80 to 95% were late and only 0 to 20% refused, and the sealed rate sagged from 47,000 to 28,000.
The aim was nine tenths of the peak sealed, at most 1% of the reads answered late, and every limit back within 15 s.

Two promises pull against that. Any number of `StartGet` may be under way, and the backlog of a short stall is served. So a long queue is no reason to fail a read.

`bench` now reports `slow_reads_percent`: the reads of the latest epoch that took over 25 ms to be answered *or* refused. "Slow" means that below.

## What we found

**The client's window was not the cause.** Three nodes on two cores served 8,000 of 12,750 reads a second, and their gates held back next to none. The jobs were overdue, so they had stopped yielding,
and the one thread that answers reads got only its turn among all the others. The gate allowed reads 1.5 times the jobs' time, and the kernel gave them 0.9. So no node knew that reads waited, and none refused any.

**Where the gate did hold, it never refused.** A client has few requests on their way, so their wait stayed under 0.1 s, and the queue grew in the client.

## The design

| Where | What it does |
|---|---|
| The scheduler | Overdue jobs go on yielding if the process gets half its cores, and reads take two thirds of the jobs' time. The gate is then what limits the reads |
| The gate | A pressed process gives reads half of what is counted, and not 60%. After 0.4 s past their share, none waits. They may owe half a second, and the part that is refused is the square of the part of that which they owe |
| A patient client, in Go and TypeScript | It sits out the pause that a refusal names, at the same node. So a backlog keeps its order, and does not go to the backups |
| A swamped Go client | Its pile of reads has set a new height three times in a row, 0.2 s apart, while nodes refuse. Each refusal cuts what it sends that node by a quarter, and that grows again by a tenth a second. The rest fail unsent, as does a read that would join a standing queue |

Callers that wait before they start more have a level pile, a burst has a falling one, and a stall brings no refusals. We thought that none of those swamps a client, which was wrong for any pile that takes 0.6 s to build.

## What we tried

These ran on a busy machine whose speed swung twofold, with three nodes and 128 shards on two cores, at 48,000 to 51,000 writes a second and a read for every four. Each is one or two runs of 15 to 22 s.

| | Reads served a second | Slow, % | A light reader's slow, % |
|---|--:|--:|--:|
| Before | 8,600 | 62 | |
| Refuse at the first debt, and shed in the client | 10,100 | 13 to 98 | |
| And jobs that go on yielding | 9,600 | 4 to 8 | |
| And a swamped client stays away for 50 ms more | 8,000 to 8,500 | 14 to 35 | 12 to 19 |
| **Thin gradually, and cut by a quarter** | 7,100 | 2 to 8 | 6 |

The third row failed every read at a node that had been silent for 5 ms, and stayed swamped while it failed one in twenty. **After a power cut on 24 nodes, that failed 10 to 20% of the reads for a minute,** though the nodes refused only a few a second.
Silence now counts only at a node that has refused, and a client stays swamped only while it fails a fifth.

Refusing at the first debt also made patient clients pay, since swamped ones spent all the savings. On 24 nodes 12% of the bursts' reads were slow, but 40 to 70% of the steady load's.
In that run 36,000 writes a second were sealed, where the peak was about 28,000, and the writes were in time again 10 to 20 s after the burst. The gradual rule has not run on many machines.

## On cores of their own

Three nodes each had a core of a quiet EPYC, with a million records in memory. The peak was 43,000 writes a second. One publisher offered half of that throughout, a second 2.5 times it for 30 s, and a light one 400.
Each row is one run. The figures are of the burst's last 20 s, in stretches of 5 s.

| The reads' share when pressed | Sealed, of the peak | Reads served a second | Slow, % | The light publisher's p99, s | Every limit is back after |
|---|--:|--:|--:|--:|--:|
| **0.5** | 0.81 | 13,800 | 2 to 4 | 2.8 to 3.8 | 5 to 10 s |
| 0.4 | 0.92 | 9,900 | 2 to 4 | 2.7 to 3.3 | 5 to 10 s |

In the burst's first 5 s, a quarter of the reads were slow, which is the pile that swamps a client. An earlier run offered six times the peak by mistake. It sealed 35,300 with a share of 0.5, 29,400 if overdue jobs never yielded, and 24,400 with a share of 0.6.

**We kept 0.5, though it misses nine tenths in this shape.** With 0.4, reads get less than they need at the peak, so a backfill would have a usual load's reads refused. A dense node's usual reads take as much time as its jobs, and it sealed more than its peak with 0.5.

## What stands in the way

**All the reads and nine tenths of the writes do not fit.** A write cost 56 us and a read 80. If the peak uses a share u of the cores, that load needs 1.46 u, so u must be under 0.7. Peaks within the limits have 0.5 to 0.85.
With a peak of 13,000, three nodes on two cores were offered 39,000. They sealed 16,100, and 30% of the reads failed. With a share of 0.6, a quarter still did. Before, 19% failed, and nearly all the others were late.
With the final program and a peak of 16,900, they sealed 27,600, and 40% of the reads failed. **So in that shape there was room for more reads,** and it is the client's cuts and its rule for queues that leave it unused.

**A node that shares its core cannot tell its siblings from a greedy program.** So its overdue jobs stop yielding. With eight nodes on two cores, 20 to 55% of the reads are slow. With jobs that always yielded it was 10 to 23%, and as many writes were sealed.
But beside a greedy program those would get a sixth of the core, so we did not keep that.

## The other remedies, when every node is full

| Remedy | |
|---|---|
| Hedges, and races with a slow machine | None goes early to a node that has refused a read within a second. Such a node also takes no readers from a primary that refuses |
| Caches | While the node is pressed, readers pay for a cache's checks, which earn them no time. Cached reads then keep a quarter of what is counted, and not 15%. We did not time either by itself. Supplying caches is still the jobs' work |
| Appeals | Unchanged. A client makes one a second at most, and only for a write that it has sent. A backup holds 64 |

## What it costs

A client that keeps outrunning full nodes gets failures after a second or two, where it got late answers for up to 10 s. Its cuts also leave part of the share unused: it was served a tenth to a fifth fewer reads.
Clients of older releases get short refusals where they were kept waiting, and take those reads to the backups.
The TypeScript client never counts as swamped. Its calls wait their turn, as before.
