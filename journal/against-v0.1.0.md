# The whole system against v0.1.0

The goal was twice the sealed writes for each server CPU-second in the plain shape. **We reached 1.1 to 1.3 times on undisturbed machines.** Today's figures include
signatures, which v0.1.0 lacks. No run had a wrong answer. Latencies are p99, and bold figures miss a service limit.

## One machine of 32 cores

`RECORDS=8000000 SHARDS=3277 RATES=100000 DURATION=45s scripts/bench.sh plain --batched`, with `26477f1` and v0.1.0 in turns. The load ran on the same cores.

| | Sealed a second | For each CPU-second | Acknowledgement, s | Read, ms | Refused | Preload, s |
|---|--:|--:|--:|--:|--:|--:|
| v0.1.0, disturbed by its host | 73,000 | 2,624 | **never** | **652** | **13%** | 50 |
| Today | 88,000 | 3,655 | **3.1** | **45** | 0 | 56 |
| v0.1.0 | 87,500 | 3,349 | **9.3** | **41** | **0.4%** | 40 |
| Today | 88,000 | 3,813 | **3.4** | **65** | 0 | 52 |
| v0.1.0 | 83,800 | 3,095 | **never** | **121** | **3.7%** | 40 |
| Today | 88,000 | 3,756 | 3.0 | **48** | 0 | 52 |

## Eight machines of 4 cores

2,048 shards and 25 million records, with two more machines for the load. Each turn made a new registry, preloaded it, and ran each rate for 45 s.
Today's is `9e42e1e`. Latencies and refusals are those of one load machine.

| In turns | Offered | Sealed a second | For each CPU-second | Acknowledgement, s | Read, ms | Refused |
|---|--:|--:|--:|--:|--:|--:|
| v0.1.0 | 130,000 | 115,800, 115,800, 115,200 | 6,727, 6,828, 6,425 | 2.9, 2.9, **11.1** | **30, 25.4, 29** | 0, 0, **0.8%** |
| Today | 130,000 | 115,400, 115,800, 107,400 | 7,627, 7,437, 7,301 | **4.0, 3.6, never** | **40, 40, 38** | **0.4%**, 0.01%, **7%** |
| v0.1.0 | 170,000 | 143,000, 133,400, 136,200 | 6,930, 6,220, 6,371 | **never** | **52, 44, 54** | **5%, 11%, 11%** |
| Today | 170,000 | 150,600, 150,500, 147,500 | 7,946, 7,882, 7,677 | **4.0, 4.0, never** | **35, 43, 42** | **0.14%, 0.18%, 2.2%** |

The preload took 104 to 113 s, against v0.1.0's 80 to 85. Refusals are shares of the writes. In the third turn no node logged a fault, and we did not find out why it was so much worse.

The same machines ran the steady load at 130,000 a second for seven minutes, once each, on a commit from before the window's ceiling:

| | For each CPU-second | Acknowledgement, s | Refused | Written by a node, GB |
|---|--:|--:|--:|--:|
| v0.1.0 | 6,485 | **10.6** | **0.7%** | 56 |
| Today | 7,999 | 2.87 | 0.01% | 22 |

A short run flatters v0.1.0, whose compactions come due from the third minute. It is hard on today's node, which starts cold: all the refusals of the
long run came in its first minute. **A sudden load is thus served worse than before.** We suspect the first window, which assumes 200 us a write and is
about what this load needs, together with values and terms that are no longer warm in the kernel's cache. We did not test that.

## Why not twice

The design study's budget took 33 us from the store, 24 from reads and 28 from the rest. Of 124 us a write that remain ([the profile](node-pipeline.md#the-cpu-of-a-write-and-the-cores-that-can-be-used)),
reads have 42 where the budget has 15, and commitments 27 where the multiplier allows 10. Our wrong guess was that Pebble's 42 us would show in full: its
compactions are put off in a run of a minute, and the page store reads values from the disk that v0.1.0 found in the file cache. The roofline
still has room, so this is an open miss and not a limit.

[flow-control.md](flow-control.md) has the cause of the sudden load's trouble, its cure, and the later runs on 128 cores.
