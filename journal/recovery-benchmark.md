# Whether service comes back while the load lasts

A registry that bore a load easily could be pushed into a state that it never left, by [transactions](turns.md) or by [failovers](succession.md). No benchmark pulled a trigger under a real load, so only the full size had shown it.
`scripts/recovery.sh` does, with the [loads and triggers of the manual](../docs/benchmarking.md#recovery).

## Choices

- **`bench` is the load,** since it compares every read with the acknowledged writes. `chaos` checks more promises, but its load is light.
- **Each cell has a new cluster,** so no trigger inherits a ban or a low limit from another.
- **The plain writes have publishers of their own.** The mixed load is thus the hard case, in which transactions [get no earlier round](turns.md#what-else-kept-a-backlog-alive).
- **The simulation has the same table,** as `TestServiceComesBackWhileTheLoadLasts`. Only links limit its nodes, and its loads are not set by a peak, so it finds a state that lasts and not one that drains slowly.
- **There are more pages than an epoch has keys.** A first shape had under a thousand pages. Transactions found no peak there, and the mixed load's two cells failed. We blamed [conflicts](bugs/plain-writes-slow-all-transactions.md), but the machine was starved too.

## Results

**At 39d17c6a, 19 cells of 20 passed, in one run each. The goal of three passes in three runs has not been shown.** No cell had a wrong answer, a ban, or a failover in its judged stretch.

Ten nodes with 64 shards, three sealers and the load shared six cores of a quiet machine, with five cells side by side. Nothing here ran at the full size.
Each figure is the percent that were late from 60 to 80 s after the trigger, for the worst kind of request in the worst stream.

| Load | Peak, and rate | Restart | Burst | Pause | Loss | Leader |
|---|---|--:|--:|--:|--:|--:|
| Plain | Over 61,033, and 42,723 | 0.10 | 0.06 | 0.02 | 0.01 | 0.06 |
| Transactions | 3,200, and 2,240 | 0.56 | 0.38 | 0.40 | 0.50 | 0.96 |
| History | 4,687, and 3,280 | 0.55 | 0.52 | 0.24 | 0.73 | 0.30 |
| Mixed | 3,250, and 2,275 | **1.10** | 0.37 | 1.00 | 0.66 | 0.66 |

- The search for the plain peak was stopped before any rate failed, so that load is under 70% of it. The peaks of transactions and history go by acknowledgements alone.
- The cell that failed did so [on reads](bugs/transactions-make-reads-late.md).
- By acknowledgements alone the mixed peak was 8,000. **At 70% of that all five cells failed,** with 2.9 to 3.6%, as reads were late. [Transactions did recover](halved-epochs.md#figures) there.
- 28176cdc passed 11 cells of 20, mostly at lower rates, on a machine whose host withheld up to 30% of the CPU time. The other nine had 1.1 to 2.5% late.

## After the redesigns

Five cells again ran side by side, each on six cores, and shared one disk. Each ran once. The search for a peak was stopped before any rate failed, but for the plain load.

| Load | Peak, and rate | Restart | Burst | Pause | Loss | Leader |
|---|---|--:|--:|--:|--:|--:|
| Plain | 46,875, and 32,812 | **13.85** | 0 | **7.13** | **16.25** | **15.34** |
| The same, with the cells begun 6 s apart | | 0.94 | 0 | 0.04 | 0.06 | **Its load did not run** |
| Transactions | Over 9,915, and 6,940 | 0.01 | 0.01 | 0.01 | 0.05 | 0.02 |
| History | Over 24,413, and 17,089 | **4.53** | **2.38** | **4.23** | **3.96** | **2.26** |
| Mixed | Over 7,932, and 5,552 | 0.20 | 0 | 0.27 | 0.20 | 0.15 |

No cell had a wrong answer, a ban, or a failover in its judged stretch. The cells that failed did so together, whatever their trigger, when the first compactions came. The disk was then busy for 99% of the time in the
history's run, and was not watched in the first. We lost the message of the load that did not run. That cell passed alone on four cores, with 0.77%.
So did all five of the history, one after another and at the same rate, with at most 0.1%. **Every cell has thus passed once, and three passes in three runs are still not shown.**

## After the changes for the full size

At 019b64c0, 13 cells of 14 passed, in one run each, and six were not run. They ran one after another on four cores of a busy machine, with their files in memory, so a restart found no cold cache.
The rates are those of the table above. The peaks were not measured again. No cell had a wrong answer, a ban, or a failover in its judged stretch.

| Load | Restart | Burst | Pause | Loss | Leader |
|---|--:|--:|--:|--:|--:|
| Plain | **1.75** | Not run | Not run | 0.36 | Not run |
| Transactions | 0.03 | 0.07 | 0.01 | 0.02 | 0.02 |
| History | 0 | Not run | Not run | 0 | Not run |
| Mixed | 0.07 | 0.05 | 0.27 | 0.20 | 0.47 |

We did not look into the cell that failed. The other plain one had 1.2% late before its trigger. The transactions' cells had 1.6 to 2.9% before theirs, and in the one that we opened those were reads.

## With an overload

The overload is three times the peak for a minute, and then half the peak. Its cell is judged from 15 s after it, and must seal 90% of the peak in its last 20 s.

**At 2963fb69 and f927e104, 12 cells of 24 passed, in one run each. The table has not passed whole.** No cell had a wrong answer, or a failover in its judged stretch.
The first four columns ran eight at a time, each on four threads of one machine. The others ran on a machine that other work kept full. The rates are those of the tables above, and were not measured again.
Each cell has the percent that were late before its trigger, and then after it.

| Load | Restart | Burst | Pause | Loss | Leader | Overload, with its share of the peak |
|---|---|---|---|---|---|---|
| Plain | **18, 57** | **11, 57** | 1.6, 0.56 | **87, 8.4** | **5.3, 11** | 0, 0; 119% |
| Transactions | **5.2, 2.7** | 0.88, 0.03 | **0.2, 8.2** | 0.91, 0.01 | 1.9, 0.34 | **3.8, 1.9; 40%** |
| History | 0.67, 0.43 | 0.39, 0 | 0.01, 0 | 0, 0 | 0.89, 0.07 | 4.3, 0; 137% |
| Mixed | **10, 64** | 1.1, 0 | **0.2, 1.01** | **13, 1.6** | **1.9, 2.1** | **0.66, 5.0; 102%** |

The overloads timed only acknowledgements. Their servers had two threads for the history, and one for four nodes otherwise. The peaks of plain writes and history were measured, and 3,200 keys a second was assumed for the other two.

Nine of the twelve that failed were past the limit before any trigger, so those rates were above 70% of what these machines bore. That includes the plain restart, which had failed before: its backlog drained at 41,000 writes a second beside a load of 32,800, and took 70 s.
These four finds are not explained by that.

- **Transactions alone sealed 40% of their rate under overload,** and were back 10 s after it. [That is open](bugs/overload-wastes-transactions.md).
- After the pause they sealed nothing for about 20 s of the next 30, and needed 60 s to catch up. In a second run they caught up in 15 s, and that cell then failed while a build shared its cores.
- The mixed restart logged two bans, on cores that were full. Its logs were not kept.
- In the mixed overload, nearly all writes to the hot shard were late, and up to 6% of transactions still were 30 s later.

## A first run, on starved cores

One cell of 18 passed, in one run each, and two cells were not run. No answer was wrong in any.

Six nodes with 64 shards, three sealers and the load shared three cores, at times with builds and tests. The host took from 17% to 64% of the whole machine, and a node's speed varied tenfold within a run.
Only acknowledgements were timed, and the program also printed counts. The peaks of transactions and of the mixed load, both 1,875 keys a second, were measured in the one quiet stretch.
Plain writes and history found no peak, so their rates were chosen. Most cells were late before any trigger, so they say little about recovery.

Each figure is the percent that were late before the trigger, and then from 60 to 80 s after it. For the mixed load the second is that of its worst stream.

| Load, and keys a second | Restart | Burst | Pause | Loss | Leader |
|---|---|---|---|---|---|
| Plain, 3,500 | 35, 25 | 0.6, 51 | 67, 3.5 | 0, 13 | 4.3, 4.9 |
| Transactions, 1,312 | 1.6, 23 | 100, 100 | 20, 100 | 18, 51 | 1.0, 18 |
| History, 1,400 | 51, 55 | 36, 9.6 | 26, 18 | Not run | Not run |
| Mixed, 1,312 | 34, 100 | 68, 100 | 7.9, **0.35** | 27, 100 | 19, 100 |

- Failovers had stopped in every cell.
- Three of the mixed cells banned honest primaries. The two that we looked into had [one cause](bugs/common-lateness-bans-a-primary.md), which was fixed afterwards. They were not run again.
- After the leader was killed, at most 1% of transactions were late for 55 s, until a stall in the judged stretch. After the burst their backlog drained, and formed again as the nodes slowed to a quarter of their speed.
