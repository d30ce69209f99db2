# On starved cores an appender that fell behind never recovered
State: not reproduced
Kind: broken promise
Found by: [a benchmark](../splits.md#why-an-appender-stayed-behind)

**What was tried.** Five nodes with `--memory 1GiB` shared two cores. `bench --load append` ran for 40 s, changed never to give up a write, and the sealers were paused for 6 s at the fifth.
Each row is one run, on a host with other work. The first two had the stall that is named below, and in the fourth the busy node was once silent for a second and lost its primaries.

| Keys | Offered a second | Pause | Sealed a second | Idle share of the two cores, from second 15 on |
|---|--:|---|--:|---|
| Random | 50,000 | No | 36,700 | None |
| Random | 50,000 | Yes | 36,600 | None |
| Ascending | 50,000 | No | 40,000 | 15 to 44% |
| Ascending | 50,000 | Yes | 35,200 | 1 to 43% |
| Ascending | 30,000 | Yes | 30,000 | 0 to 31% |

With random keys the cores are full, and the pause changes nothing. The rate falls as 16 shards become 128. Three turns each of 4e21f80 and 77f7127 on a quiet machine went alike: 53,000 to 61,000 a second
just after the pause, and 25,000 to 38,000 later.

With ascending keys one node takes all. Its window was 20 MiB at that memory, which is 81,500 writes an epoch, and it sealed about that many in most epochs, however far behind the sender was. Offered less, it
worked off the pause's backlog within 10 s. So an appender stays behind while it offers more than the node can take, but the rate does not collapse as it did before flow control.

**Tried again,** once reads were kept to their share, in one run of the same shape at 30,000 a second. The 5 s after the pause sealed 37,400, and the next had 2% of their writes late, so it caught up.
From the 25th second on it fell behind again, to between 18,700 and 25,100 a second. The machine was very busy, and we did not find out whether that, or the splits, was why.

**What it did find.** Some writes were refused, for [a stall of the first shard](first-shard-stalls-in-a-split.md). That may also be what stopped one early load at 3.1 million records, and what refused
[4,375 writes of a crowd](../write-stream.md), but neither left a log, and neither was run again.
