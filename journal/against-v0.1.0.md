# The whole system against v0.1.0

The goal was twice the sealed writes for each server CPU-second in the plain shape. **We reached 2.1 times on a lightly loaded machine of 8 cores, 1.5 to 1.7 on three
machines, 1.3 on one of 32 cores, and 1.1 to 1.2 on 128.** So the gain shrinks as the registry grows, and the goal is missed. Our figures include
signatures, which v0.1.0 lacks. No run had a wrong answer. Latencies are p99, and bold figures miss a service limit.

## After the second pass

These are `8e3abd5`, unless a row says otherwise. The one later change to the program acts only when a shard is founded.

**Three versions on 8 cores.** Three machines each ran all three, in a different order: three nodes, three sealers and the load, with 2 million records in
164 shards, and 8,000 writes a second for a minute with batched reads. That keeps a fifth of the cores busy or less, except for `baseline`.

| | For each CPU-second | Acknowledgement, s | Read, ms |
|---|--:|--:|--:|
| `baseline` | 1,841, 2,663, 2,710 | 2.6 | **117, 79, 53** |
| v0.1.0 | 3,618, 5,833, 5,281 | 2.7 | 6.6, 3.3, 4.0 |
| Now | 7,663, 12,319, 11,183 | 2.3 to 2.4 | 14, 12, 12 |

That is 2.11 to 2.12 times v0.1.0, and 4.1 to 4.6 times `baseline`. The reads are slower because they wait for company, and at so low a rate that is probably much of the gain.

**One machine of 32 cores,** with `RECORDS=8000000 SHARDS=3277 DURATION=45s scripts/bench.sh plain --batched`, in turns:

| | Offered | For each CPU-second | Acknowledgement, s | Read, ms | Refused |
|---|--:|--:|--:|--:|--:|
| v0.1.0 | 60,000 | 2,015, 2,568, 2,712 | **never**, 2.8, 2.8 | **never**, 24, 19 | **26%**, 0, 0 |
| Now | 60,000 | 3,339, 3,488, 3,468 | 2.6, 2.6, 2.5 | **31, 29, 29** | 0 |
| v0.1.0 | 100,000 | 2,739, 2,969, 2,865 | **never** | **236, 105, 162** | **14%, 7%, 10%** |
| `a05565f` | 100,000 | 4,075, 3,926, 3,906 | 2.8, 2.9, 3.0 | **45, 67, 53** | 0 |

The host disturbed the first pair. **At 60,000 the reads now miss a limit that v0.1.0 kept:** their median rose from under 2 ms to 9, which is the client's wait for company.
A shard gets only 37 writes an epoch here. In a profile at 24, the curve work and the loop took 43% of a node, and they cost much for each shard and little for each write.

**Small nodes,** as in [fixed-costs.md](fixed-costs.md#the-result) but on four other machines: 4,337, 4,086 and 4,046 against 1,914, 1,819 and 1,867, or 2.17 to 2.27 times.

**The runtime's own levers gained nothing.** Three clusters ran side by side on each of three machines, twice. Against the plain build, one guided by a node's profile (`-pgo`)
was 1 to 6% worse in all six. `GOGC=50`, meant to spare page faults, was 1 to 7% worse, and took a fifth less memory.

## etcd on equal terms

Our [first comparison](runs-v0.1.0/rivals.md#etcd) put etcd 2.8 times ahead, with a twentieth of our records, no TLS and runs of 8 s. `research/etcd` now gives it `bench`'s own
records, rates and TLS, and a window of five minutes. Three machines of 8 cores each ran etcd 3.7.4 and `6f6881f` in turn: 4 million records, then 15,000 writes a second for
310 s with reads, and for 310 s without. etcd had `GOMAXPROCS=2 GOGC=200`, and transactions of up to 128.

| For each server CPU-second | etcd | Shardroot | Times |
|---|--:|--:|--:|
| With reads | 3,355, 4,721, 4,839 | 6,822, 9,611, 9,185 | 2.03, 2.04, 1.90 |
| Without | 3,357, 4,784, 5,049 | 7,417, 11,234, 10,269 | 2.21, 2.35, 2.03 |

On the first machine etcd fell behind, at 12,500 a second. It counts every write, and we leave out the tenth that are superseded. It answers a write when that is committed, and we take up to 2.4 s.

**The result depends on the size.** With 100,000 records and runs of 5 s, etcd did 13,700 with reads and 23,200 without. We suppose that it pays for a page of its tree with each
random key once the tree is large, but did not profile it. We first tried a window of 30 s and dropped those runs: etcd then compacts ten times as often, which is unfair to it.

## The first pass, on one machine of 32 cores

In this section and the next two, "today" is the state before the second pass.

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
