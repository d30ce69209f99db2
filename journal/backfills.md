# A backfill beside live writes

## The problem

An overloaded node held 1.1 s of work at all times. A light publisher had credit, but its writes joined the same batches, and so missed their seal.
`scripts/bench.sh backfill` shows that. Below, a light publisher sends 1,000 writes a second, and two others offer more inserts than the nodes can take.
Three nodes and five sealers shared two or three cores of a machine whose speed swung twofold, for 10 to 14 s a run.

## The options

| Option | The light publisher's p99, s | |
|---|---|---|
| As it was | 4.2, 5.2, 6.1 | The release had 3.6 in one run |
| Batches of its own for light writes | | Not built. A shard's batches are computed in order, so they would still wait |
| A window of 0.6 s throughout | | [Tried before](bugs/overload-delays-taken-writes.md): a quarter fewer writes |
| Narrow it to 0.4 s before each seal, and open it at once afterwards | 3.0 | The rush came with the seal, and reads had a p99 of 64 ms |
| The same with 0.3 s | 2.9 | |
| **Narrow it, and open it gradually** | 2.70, 2.84, 2.68, 2.76, 2.65, 2.70 | Reads had 7 to 16 ms |
| That, and senders are told of half as much credit again, which waits in the socket | 3.6, 2.8 | No more was sealed |

Three smaller changes came with it, and were not timed alone.

- Credit was told every 50 ms, and only when it had moved by a sixteenth. That is 0.15 s of work, a third of the narrow window. It is now 25 ms and a 64th.
- The third replica's work went first once it was 1.2 s old, which fell in the main round. It now catches up early in the epoch.
- A backup held its refunds back whenever much waited for its store, which at high rates is after every seal. It now does so only after half an epoch.

## What it costs

The cores stay 96 to 99% busy, but each write costs more, probably since batches are smaller. On two cores the backfill sealed 53,800, 61,900, 82,600 and 67,400 a second. One publisher that was alone, with no
reads beside it, sealed 110,600 and 100,900. The release's backfill sealed 78,700 in one run. **So the rate is 20 to 50% below a lone publisher's, where the target was a tenth.**
Preloads of 1.5 million records took 20 and 26 s with the narrow window, and 34 and 22 s without.

A lone publisher near the peak, whose own core was full, sealed 24,500 and 13,800 a second with the narrow window, and 26,200 and 26,600 without. It can delay
nobody else, so a node narrows its window only if two publishers have written to it within an hour.

## Large values

| Load, in single runs | Acknowledgement p99, s | Read p99, ms |
|---|--:|--:|
| 4 KB values, 4,000 a second | 2.33 | 14 |
| 4 KB values, 10,000 a second | 2.93 | **35** |
| 100 KB values, 450 a second | 2.42 | 15 |
| 8,000 small writes a second, beside 20 of 500 KB from other publishers | 2.33 | 4 |

These nodes had 2 or 3 GiB, and their files were in memory. The window's share of a node's memory is unchanged, so small nodes still take large values slowly.
