# What the fixes since 4e21f80 cost

Each bug's own file has its cost in availability and formats. This one has the time.

One machine of 32 cores (AMD EPYC) ran nothing else. The two commits took turns, three runs each, and `bench` checked every answer:

    SEED=7 SHARDS=1024 RECORDS=2500000 RATES=50000 DURATION=40s scripts/bench.sh plain

## The first fixes

Commit 50250d3 has the 62-bit weights, a node's sync of each root, and the counting of replies' memory. They were not timed apart.

| | 4e21f80 | 50250d3 |
|---|---|---|
| Sealed writes for each CPU-second | 4,180, 4,364, 4,504 | 4,068, 4,222, 4,272 |
| Acknowledgement p99, ms | 2,448, 2,448, 2,423 | 2,448, 2,448, 2,448 |
| Read p99, ms | 6.6, 6.2, 6.1 | 6.6, 6.3, 6.4 |

That is 3% fewer writes in the median, which is inside the range of 4e21f80's own runs. Nothing was refused, and no answer was wrong.

## With the fixes of the store, the sealers and the clients

| | 4e21f80 | bf9a12d |
|---|---|---|
| Sealed writes for each CPU-second | 4,198, 4,364, 4,469 | 3,901, 4,177, 4,076 |
| Acknowledgement p99, ms | 2,448, 2,448, 2,448 | 2,448, 2,472, 2,472 |
| Read p99, ms | 6.3, 6.1, 6.2 | 7.0, 6.4, 7.0 |
| Range p99, ms | 10.8, 10.2, 9.8 | 11.0, 10.3, 10.9 |

That is 7% fewer writes for each CPU-second in the median, and below all of 4e21f80's runs. Both sealed 44,020 a second, with nothing refused or unknown and no wrong answer.
The fixes were not timed apart. Overload and dense nodes were not timed at all.

`import` also parses more strictly. On a busy machine JSON Lines fell from about 250,000 to 135,000 records a second, and CSV by about a quarter.

## With the fixes of memory, the ports and reads without sealers

| | 4e21f80 | cb12d51 |
|---|---|---|
| Sealed writes for each CPU-second | 4,010, 4,208, 4,348 | 3,788, 4,080, 4,222 |
| Acknowledgement p99, ms | 2,448, 2,448, 2,448 | 2,448, 2,448, 2,448 |
| Read p99, ms | 8.9, 6.6, 6.1 | 7.7, 6.8, 6.4 |
| Range p99, ms | 17.1, 11.1, 10.3 | 13.5, 11.4, 10.7 |

That is 3% fewer writes in the median, and 3 to 6% in each pair. Nothing was refused or wrong. A whole run took 16 s and about 520 CPU-seconds more,
most likely in `init`, whose setup now multiplies in constant time.

[A hot shard](bugs/hot-shard-refuses-writes.md) served 95,700 to 97,500 reads a second on 4e21f80, and 88,700 to 97,900 on 6d955ef.

## With the fixes of pins, displaced files and old roots on nodes

| | 4e21f80 | 38cfe4f |
|---|---|---|
| Sealed writes for each CPU-second | 4,249, 4,468, 4,425 | 4,004, 4,045, 4,083 |
| Acknowledgement p99, ms | 2,448, 2,573, 2,423 | 2,423, 2,448, 2,448 |
| Read p99, ms | 6.6, 6.0, 6.3 | 6.8, 6.8, 6.8 |
| Range p99, ms | 11.4, 10.1, 10.5 | 11.6, 11.5, 11.2 |

That is 9% fewer writes in the median, and 6 to 9% in each pair. The newer commit's figure is about that of cb12d51; 4e21f80 ran faster than it did beside that one. Nothing was refused or wrong.

Under overload, with 16 nodes and 5 sealers on 4 cores and 150,000 writes a second offered for 60 s, 4e21f80 sealed 32,800, 37,900 and 37,900 a second, and 77f7127 sealed 31,700, 34,200 and 35,100.

## With the WAL's stamps, the fixes for unread rows, and credentials by the registry's time

| | 4e21f80 | 2dd371e |
|---|---|---|
| Sealed writes for each CPU-second | 3,959, 4,354, 4,425 | 3,990, 4,083, 4,097 |
| Acknowledgement p99, ms | 2,448, 2,472, 2,448 | 2,448, 2,448, 2,448 |
| Read p99, ms | 7.0, 6.1, 6.1 | 7.0, 6.9, 7.0 |
| Range p99, ms | 11.7, 10.7, 10.3 | 11.1, 11.8, 11.1 |

That is 6% fewer writes in the median. The host was busier during the first pair. Nothing was refused or wrong. The TypeScript client was not timed.

## With all fixes

| | 4e21f80 | 5978694 |
|---|---|---|
| Sealed writes for each CPU-second | 3,765, 4,368, 3,927 | 3,561, 3,859, 3,679 |
| Acknowledgement p99, ms | 2,472, 2,448, 2,522 | 2,472, 2,448, 2,448 |
| Read p99, ms | 8.5, 6.4, 7.4 | 7.8, 7.5, 7.7 |
| Range p99, ms | 15.0, 10.5, 12.4 | 13.7, 12.4, 13.6 |

That is 6% fewer writes in the median, and 5 to 12% in each pair. Both sealed 44,020 a second, and nothing was refused or wrong. A whole run took 93 s where it took 74.

## The first fixes since bcc03b26

    SHARDS=64 RECORDS=200000 RATES=8000 DURATION=15s scripts/bench.sh six-core

In turns on a machine that ran nothing else, the servers of bcc03b26 used 13.0, 12.6 and 11.8 s of CPU, and those of c0919c51 used 12.7, 12.2 and 12.8 s.
The acknowledgements' p99 was 2.3 s in all six runs.

With the later fixes, which add a node's syncs of the past and smaller records in its log:

| | bcc03b26 | 6d0975fe |
|---|---|---|
| The servers' CPU, s | 13.3, 13.0, 13.0 | 13.7, 13.0, 12.8 |
| Acknowledgement p99, ms | 2,329, 2,306, 2,306 | 2,329, 2,329, 2,306 |
| Read p99, ms | 3.0, 3.1, 3.0 | 3.2, 3.2, 2.9 |

Nothing was refused, and no answer was wrong.

## All fixes since bcc03b26

The command is the same, and so is the method.

| | bcc03b26 | af8b5f6b |
|---|---|---|
| The servers' CPU, s | 14.3, 13.0, 11.1 | 14.4, 12.6, 12.4 |
| Acknowledgement p99, ms | 2,306, 2,329, 2,306 | 2,329, 2,329, 2,329 |
| Read p99, ms | 3.1, 2.8, 2.8 | 3.0, 2.8, 2.9 |

The medians of the CPU differ by less than the runs of either commit, though the last pair had 12% more. Both sealed 7,100 writes a second. Nothing was refused, and no answer was wrong.
This load has no transactions and no fault, and is far below the peak.

## With signed statements, proven outcomes, and the node, sealer and store in parts

These runs had `DURATION=30s` and a new seed each, and each commit's own `bench` sent its load. So the newer one also checked a proof of every outcome.

| | 3a833e14 | 2ce6864d |
|---|---|---|
| Sealed writes for each CPU-second | 5,851, 5,751, 5,783 | 5,606, 5,819, 5,792 |
| Acknowledgement p50, ms | 1,388, 1,388, 1,388 | 1,416, 1,416, 1,402 |
| Acknowledgement p99, ms | 2,399, 2,399, 2,399 | 2,423, 2,423, 2,399 |
| Read p99, ms | 7.8, 7.9, 7.6 | 8.3, 7.6, 7.7 |

The medians of the servers' cost are equal, and the worst pair differs by 4%. Acknowledgements come about 20 ms later. Both sealed 44,000 a second, with nothing refused and no wrong answer.
The changes were not timed apart here, but [the node's division](dividing-the-node.md#what-it-costs) was.

A lone write pays for a whole proof, so a crowd was timed too, with 1,000 publishers and 20,000 writes a second offered:

    NODES=3 SHARDS=512 RECORDS=1000000 DURATION=25s scripts/bench.sh crowd

| | 3a833e14 | 449f23bb |
|---|---|---|
| Sealed writes for each CPU-second | 2,912, 3,016, 3,078 | 2,756, 2,848, 3,092 |
| Acknowledgement p99, ms | 2,650, 2,624, 2,650 | 2,650, 2,650, 2,624 |
| Read p99, ms | 8.3, 7.3, 7.0 | 8.5, 7.7, 7.1 |

That is 6% fewer in the median: about 5.5% in two pairs, and none in the third, for which the host was quietest. Nothing was refused or wrong.
