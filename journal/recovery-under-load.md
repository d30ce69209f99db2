# Coming back under load

## The problem

At [the full size](full-size.md#the-second-faults), a registry that was half idle did not regain its limits after a power cut while the load lasted. Without load the same start took 32 s.
A registry that had room before a fault must come back by itself.

## What the logs showed

| Seen | Cause |
|---|---|
| Returning nodes with odd numbers wrote 21 to 31 GB, and the others 2 to 3 | A node's number chose between two equal sources, of which the second was its own learner. Every row of a learner is as new as its copy, so it sent them all as changes. Those went through the log and the folds, and then looked new to the next asker |
| Checks had 20% of a node's profile after 30 s, and went on for 200 s | Reads run ahead of jobs. Deriving terms took 25%, and finding old cuts 8% |
| 17,000 grants beyond the first for each shard, 100 a second at first | Starved batches grew too old to seal (R17). Their work was lost, and their shards often went to a member without terms |
| An epoch a second, for five minutes | Each of those grants asked for interim seals |
| Copies began 40 s after the cut | A shard with one member off had no quorum while the others checked it. So its learner was vital, and went ahead of those very checks |

Each of the last four makes the others worse.

## A small reproduction

Five nodes with 48 full shards shared one core with two busy loops, each started with `setsid`. They had the full size's load for each shard, 1,300 writes and 325 reads a second in all, which took about half of their share.
Values had 24 bytes, and three stores were in memory file systems. All were killed, and after 5 s four were started again. Without the busy loops and with all five back, the old code recovered in 55 s.

**The floor.** With no load these nodes had all quorums 50 s after the cut: 10 to 15 s to open their stores, and the rest for two thirds of the checks (R10). That was with caching, which the last change below avoids.
About 140,000 writes are offered in the stretch that the table counts.

| Build | Half of the quorums, s | All | Grants | Sealed from 10 to 125 s | The last 20 s, sealed/s of 1,230 |
|---|--:|--:|--:|--:|--:|
| Before, two runs of 145 and 155 s | 95, 110 | 140, 135 | **160, 79** | 5,900, 10,300 | **154, 240** |
| Cold reads are rationed, learners wait, and copies pause | 55 | 80 | **103** | 44,100 | 1,241 |
| Trails are rebuilt | 55 | 70 | 35 | 78,700 | 1,269 |
| Batches stop yielding | 55 | 80 | 41 | 96,000 | 1,192 |
| Awaited checks cache nothing | 40 | 65 | 33 | 104,400 | 1,236 |
| The machine's use counts too, on a new store | 35 | 65 | 40 | 105,700 | 1,238 |

**Each row is one run, and has the changes above it.** So the step from the first row is sure, and those between the others are not: the third probably just missed a storm that the second met.
The machine's load average was 40 to 60, and the runs used one store in turn, whose members drifted. First touches of memory cost three times as much in some runs as in others.
In the last run most acknowledgements were late until 90 s, and 0 to 9% still were at its end, while copies went on. A start needs one grant for most shards.
In one dear run, with all five back, the fourth row's build needed 70 s for its quorums, where the old had needed 45. That led to the next row.

On 60 real machines, the fourth row's build had half of its quorums after 58 s and 99% after 105, with 61 grants for lateness. Late acknowledgements fell to 3% about 130 s after the cut,
and stayed at 3 to 7% while learners copied. Returning nodes were whole in 45 s, where they had taken over 190.

## The order of work

`node/cores/strain.go` has it.

1. **Batches.** They stop yielding to reads while the node starts, when they are late beside a repair, and when they have waited for 2 s. A late node also runs half as many checks and repairs.
2. **Its own replicas.** Hot shards go first, then those without a quorum, and catching up before whole copies. While writes wait for a check it caches nothing: the first touch of that memory was 60% of a check on the real machines.
3. **Cold epochs**, whose cut must be checked again or whose terms must be derived. They get a tenth of the cores while the node starts or is late, or has writes and a machine that is 85% busy. Four such reads may wait, and more are refused as `overloaded`.
4. **Copies that nobody waits for.** From a machine half busy on, they pause for the main round, and for up to 125 ms a megabyte and core, as the busier end wants. A last copy never pauses.

The price is that reads of old epochs are refused for the first minutes, and that a slow node copies at 6 MB a second where it did 20 to 30.

Beside that, grants for lateness bring no interim seals. A replica that is behind asks members first, stores no row that it has, and asks a peer that sends mostly such rows only for the pages that differ.
In the test, 60 missed writes had taken 11.7 MB from a learner, and put up to 37.7 MB on the disk. They now take under 2.3 and 0.23.
A large shard's trail is rebuilt when an epoch from before the start is first read, where each such read had replayed up to 64 steps.

## Wrong guesses, and what we left

- **That a late batch is the sign of strain.** On a real node 91 to 99% busy, flow control kept batches in time by taking an eighth of the writes, while deriving terms had a third of the process. The machine's use now counts too. That, and the pacing of copies by it, came after the run on 60 machines.
- That stale batches return to the same primary, so that those grants alone need be kept from interim seals. A backup that is not behind takes the shard. A complaint now says that it is only about lateness.
- A learner takes unheard members to be well, so the copy of a true last copy often began as patient. That did little harm until patient copies paused. It now changes its mind in mid-copy.

| Option | Why not |
|---|---|
| The planner adds no learners after a full stop | It cannot tell a member that is checking from one that is stranded. A pulse can |
| Batches never yield | Reads would miss their limit under every heavy load |
| Serving copies on threads that yield | A one-core node often runs Go on one thread, which such a thread would keep |
| Keeping the terms of an abandoned batch | No batch needs to be abandoned now |
| Not replaying the store's log | About 10 s at the full size, for a new format |

**Two dead members still cost up to a minute.** A node shares about 17 shards with each peer, so after 12 of 246 were cut off, three survivors had most of the 48 last copies. Each sent 34 to 44 MB a second with its core full,
which makes 35 s for 16 shards. Only more peers for each node would shorten that, and [those make a loss likelier](placement.md).

## Overload in 128 MiB

An [independent check](check-after-speed.md) found 20bbf14f writable after 43 s of an overload, and d2356f9c after 22. We offered four such nodes 9,000 writes a second on two cores, of which 8,050 would be sealed. These are a minute each, in turns, with no faults.

| | Sealed/s | For each CPU-second |
|---|--:|--:|
| d2356f9c | 8,049, 8,047, 6,653 | 6,100, 6,000, 4,300 |
| 20bbf14f | 7,789, **3,559**, 6,989 | 6,900, 3,600, 4,600 |
| c4d7c13f, with most of this page | 7,674, 6,793, 8,051 | 5,200, 4,900, 6,700 |

The bold run met the start of a whole CI run on the same cores. So one build varies twofold here, as much as those two runs did, and no lasting slowdown shows. One of a fifth could hide in this noise. The run with faults was not repeated.
