# Closing batches as late as the cores allow

This was replaced by [a fixed schedule of seals](seal-schedule.md).

This follows [batch-schedule.md](batch-schedule.md) and [flow-control.md](flow-control.md#when-batches-close).

## The problem

A busy node closed 3.2 batches for each shard and epoch. Its main round was meant to have 0.15 s of work, so nearly always more waited than that, and each shard closed
whenever it was 0.6 s old. Every batch pays its fixed costs on three nodes, and pays again for each page that the last one dirtied. Under overload it was worse: a half-full
window closed batches at once, only for them to wait half a second for a core.

## The floor

The limit of 3 s lets the last batch close about 0.7 s before the seal, and 0.4 to 0.55 s of work fit there. So one batch an epoch is possible only while the jobs need a quarter of the time.
Above that, some shards need a second. An early batch takes the more work out of the main round the later it closes, so the best early round ends just as the main one begins.
If the jobs need a share u of the time, about u² s of work gather behind that round. Two batches thus do up to about u = 0.7, which on our machines is 85 to 90% of the cores.

| Option | |
|---|---|
| Gather for 0.9 s in place of 0.6 | [Tried before](flow-control.md#when-batches-close): 2.2 to 2.6 batches, and acknowledgements of 2.99 s |
| Always use the longest main round, and one batch where that fits | The model did this by accident. It costs every write 0.2 s, and a round that overruns makes a whole epoch's writes late, where after an early round only the youngest are |
| Light publishers get batches of their own in a backfill | Not built. It needs a judgement of who is heavy, and a wrong one breaks the limit |
| **Forecast the excess, and begin on it at the last moment** | Below |

The forecast takes the higher of the last half second's rate and the last epoch's. A load that is new is still closed early, and each missed seal spreads the work out again,
since its cause may be a link or a disk. No batch closes early while the node's own earlier ones are queueing for a core, until it is 1.1 s old.

## Results

The machine's speed moved by a fifth from one second to the next, and threefold within minutes. So both schedules were in one program, and took turns of 2 or 4 s under one load, with the servers' CPU time read
at each change. Each figure is one pair of turns. Pairs that ran past the end of the load are left out.

| Three nodes and five sealers | Cores busy, % | Batches, old and new | Old CPU time over new |
|---|--:|--:|---|
| 4 cores, 336 shards, 48,000 a second | 76 | 3.2, 1.9 | 0.99, 1.09, 1.08, 1.04, 0.98, 1.07, 0.97 |
| The same at 56,000, on a quicker machine | 59 | 2.4, 1.9 | 1.05, 1.19 |
| The same at 62,000 | 63 | 2.6, 2.0 | 1.21, 1.05 |
| 3 cores, 256 shards, 54,000 | 70 | 3.2, 2.0 | 1.20, 1.05, 1.16 |
| The same at 62,000 | 86 | 3.1, 2.3 | 1.11, 0.85, 1.05 |

**The median gain is 5% and the mean 7%.** It has a price. The cores are full for part of every epoch, and at 76% busy 55 reads an epoch were late where 5 had been, of 21,000.
In the model the slowest write of a half-busy node takes 2.59 s, where it took at most 2.55. In the last row 22 batches an epoch missed their seal, and none with the old schedule.

On one-core machines with a light load it missed ten times as many seals, so such a node now [leaves slack](full-size.md#the-second-run) before its main round.

## A backfill

Beside other publishers a busy node [narrows its window](backfills.md) for the main round. It used to stay narrow until the seal, which forced one more round of tiny batches. It now widens as soon as
the main round has closed. Two publishers offered three one-core nodes 170,000 to 200,000 inserts a second, beside a light one's 1,000 writes.

| Thousands sealed in an epoch, in turns of one | Old | No closing into a queue | That, and widening sooner |
|---|--:|--:|--:|
| Six turns | 198 | 225 | |
| Four turns | 144 | 173 | |
| Five turns, on a very slow machine, with a window a third wider than now in the last column | 65 | 55 | 65 |
| Two turns of two epochs, offered 350,000 | 247 | 207 | |

Work crosses from one turn into the next, so these say less than their count of batches, which fell by 2 to 19%. The light publisher's p99 was 2.62 to 2.70 s in the first three runs, and its reads' 5 to 10 ms.

The cores were also up to 40% idle for 0.3 s after each seal. The Go client ran an epoch's callbacks on the goroutine that reads the stream, and heard of no credit meanwhile.
With those on another, no tenth of a second was over 12% idle in the next profile.

### Over five times the capacity

`scripts/bench.sh backfill` offered 500,000 inserts a second to 170 shards on two cores, for 14 s. The first two rows ran in turns, and the last afterwards, on a smaller preload.

| Three runs each | The light publisher's p99, s | Its reads' p99, ms | Thousands sealed a second |
|---|---|---|---|
| b9282241 | 4.19, 3.57, 3.99 | 19, 18, 17 | 54, 83, 74 |
| The window narrows by 0.75 s of work a second | 3.75, 4.15, 2.73 | 6, 7, 9 | 94, 82, 61 |
| **By 0.5 s** | 2.70, 2.76, **3.11** | 5, 6, 8 | 85, 66, 59 |

Seals were missed in epochs in which the nodes had turned a third slower, so that their queues could not shrink as quickly as their windows did. **One run of three still misses the 3 s.** We did not time a lone backfill again.

## What gained nothing

Overloaded nodes that shared three cores left them 4.5% idle. With one more job queued behind each node's running one that was 2.7%, and with one more running 1.6%, but with twice the late reads. No more was sealed that we could tell.
