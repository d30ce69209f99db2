# Making copies, mirrors and splits give way

At [the full size](full-size.md#the-full-size-on-slower-machines) a hot shard's mirrors, its splits and the copies after a loss made other writes late. No smaller case showed it.
**One now shows the hot shard's harm, and the changes here do not end that.**

## Showing it

`scripts/beside.sh` pins small nodes, and starts some trouble beside a steady load. All runs were on a virtual machine of 32 cores, three cases at once, with two builds in turns.
Six nodes with a core each were 30% busy at 30,000 writes a second, and 50,000 hot reads made at most 0.4% of the acknowledgements late. With half a core each it shows:

    NODES=8 NODE_CORES=4 LOAD_CORES=6 RATE=28000 SHARDS=24 RECORDS=2000000 HOT_RECORDS=295000 HOT_RATE=20000 \
        DEV_FLAGS="--mirror-reads 1000" scripts/beside.sh PROGRAM hot
    NODES=9 NODE_CORES=4 LOAD_CORES=6 RATE=32000 SHARDS=36 SLOTS=1024 RECORDS=2400000 DURATION_S=44 \
        DEV_FLAGS="--replace-after 2s" scripts/beside.sh PROGRAM lost
    LOAD_CORES=6 SHARDS=512 SLOTS=128 DURATION_S=48 scripts/beside.sh PROGRAM slow

That hot shard is nearly full, so it splits in some runs.

## What was changed

The node's faults were found by reading, and have no timings of their own.

| Found | Changed |
|---|---|
| The pause of copies for the main round went by a time that is zero on a node with early rounds. So the busiest nodes never paused | It goes by the round itself |
| Only a copy's sender paused, and never for a mirror | The receiver stores a piece only outside its main round, while batches leave a core free. It waits 125 ms for each megabyte at most |
| A mirror's batches ranked with those that a seal needs | They are spare work |
| A split, a merge, a learner's replay or a mirror's first terms kept a core from all shards behind it. A backup even fetched the new half's slice of the key there | Such work has a queue and jobs of its own. The writes before a split are computed apart from it |
| The store could copy a split's upper half ahead of batches | Its size counts toward the job's class |
| A client kept reading from a node that stalled for 80 ms in every 100. That is too short for shunning, and hedges are rationed to one read in 20 | It remembers each node's share of stalls. One that stalls three times as much as another holder gets one read at a time, which is always hedged |

## The results

Each figure is the worst 4 s of one run.

| Case | 165fbd27 | With these changes |
|---|---|---|
| `slow`, the reads' p99 in ms | 77, 80, 79 | 17, 19, 21 |
| `slow`, late acknowledgements | 4.8, 3.5, 2.7% | 1.1, 2.9, 2.2% |
| `lost`, late acknowledgements | 0.7, 0.4, 0.3% | 0, 0.3, 0.5% |
| `lost`, the reads' p99 in ms | 25, 23, 18 | 14, **199**, 17 |
| `hot`, late acknowledgements | 13, 100, 81% | 0, **67**, 0% |

**The last row flatters the changes.** The shard split, or was about to, in all three runs on the left, and only in the bold one on the right.
Nine more runs with the changes, three `hot` cases at once with 275,000 to 308,000 hot records, had 6 to 91% late, with a median of 40. One had not recovered at its end. The older build was not run in that way.
In most of them the harm peaked 8 to 16 s after the reads began, with or without a split.

## What failed

- **Holding the readers harder.** They give way only if they outnumber the writes, and always keep 2,000 reads a second for each core. Cold reads fill a small machine below both: in one profile 2,500 a second took a third of a core.
  We held a mirrored shard's readers to an eighth beside jobs, once a batch had taken a fifth of an epoch. In all nine runs the hot load then had over 260,000 requests refused, other reads took seconds until the end,
  and 23 to 97% of the acknowledgements were still late. The servers used more CPU time, not less. With three shards to a node, ordinary shards count as hot too, so their readers were probably held as well. It was undone.
- **A second wave ten times the first.** In the planner's model a crowd gets 15, 33, 69 and 128 mirrors in turn. Two waves would do, but then 99 loaded machines copied at once for a load that needs at most 60,
  which `TestLoadedMachinesDoNotAllCopyAHotShardAtOnce` forbids. It was undone.

The next thing to try is to bring readers to a new mirror, or to a split's halves, a strip at a time, as they come to a backup. Today all its pages are asked for at once while they are cold, and the store folds the copy at the same moment.

## Whether the third full-size run was a regression

**A small, steady case shows no regression in the cost of a write. It does not settle the question for the full size.**
We timed d111e696, which kept the limits in the second run, and bcc03b26 in turns. Tests apart, bcc03b26 has the same Go code as ccbcd1f9, which missed them in the third.
The machine was an otherwise idle virtual one with 32 AMD EPYC cores. There were no warm-ups, each build sent its own load, and each run drew its own seed.

    NODES=6 SEALERS=3 SHARDS=24 MAX_SHARDS=24 RECORDS=4000000 RATES=24000 DURATION=24s SERVER_CORES=0-6 LOAD_CORES=8-19 scripts/bench.sh full

A run takes about two minutes. A first try gave no figures, since making the opening key took 72 of the 78 s that each run was allowed.

| Run | Build | Sealed/s | Server CPU, s | For each sealed write, us | Acknowledgements' p99, ms | Reads' p99, ms | In their worst 2 s | Old reads' p99, ms | Longest root gap, ms |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | d111e696 | 21,520 | 65.2 | 126 | 2,472 | 5.33 | 6.07 | 5.55 | 2,026 |
| 2 | bcc03b26 | 21,522 | 55.4 | 107 | 2,497 | 4.97 | 5.95 | 5.23 | 2,026 |
| 3 | d111e696 | 21,515 | 61.8 | 120 | 2,448 | 5.12 | 5.66 | 5.12 | 2,006 |
| 4 | bcc03b26 | 21,506 | 58.6 | 114 | 2,522 | 5.02 | 6.84 | 5.28 | 2,026 |
| 5 | d111e696 | 21,534 | 61.4 | 119 | 2,472 | 5.12 | 5.60 | 5.38 | 2,026 |
| 6 | bcc03b26 | 21,526 | 55.3 | 107 | 2,522 | 4.83 | 5.28 | 5.12 | 2,026 |

All six kept every limit, refused nothing and gave no wrong answer.

**What they show.** The newer build used 10% less server CPU by the medians, and its worst run used less than the older one's best. At the full size a write had cost 1.58 times as much, and none of that rise appears when the machine is the same.
That supports blaming the slower machines. One figure is worse: the acknowledgements' p99 was 25 to 74 ms longer in each pair, or 2% by the medians, against a limit of 3 s. We did not look for the cause.

**What they do not show.** These were 24 s on six nodes, with 24 shards and 4 million records, and the servers' cores were only 33 to 39% busy. There was no hot range, no split, no busy host and no network between machines.
So they would miss a regression in mirrors and splits, in behaviour under overload, or in any cost that grows with the records, shards or nodes. They say nothing of builds after bcc03b26.
The third run's miss stands, and only both builds at the full size on the same machines would exclude a regression there.
