# Overload

This is how v0.1.0 met overload. [write-stream.md](write-stream.md) has what replaced it.

## The problem

Offered more than it could do, a cluster took up to 27 s to acknowledge a write, and refused most reads. A node's limits
were in bytes, and 32 MiB of small writes can be a minute's work. Its limit of 1.2 s on waiting curve work acts only after a
round has closed, when the writes are already taken.

## What was tried

**A rate from the last epochs.** When curve work has filled 90% of a node's cores for two epochs, it takes the rate that would
fill 75%, at which three rounds still finish in time. That alone failed. With 26,000 writes and 6,500 reads a second on two
cores, about three times their capacity, the slowest acknowledgement took 36 s, 38,663 writes ended unknown and 84,514 reads
were refused. There were two causes.

- Two epochs of a flood are many seconds of work. So once a node is busy, it also holds no more writes than it could compute
  in three quarters of an epoch, at the best speed of the last four, so that one stall refuses nothing.
- The nodes refused 8.2 million attempts at 780,000 writes, and had to read each. The client's retries now use up a node's
  turns when they are refused, at about 4,000 writes a second. A publisher who sends little is not slowed by that.

**The rate then swung** between 1,700 and 5,300 writes a second, because the measured capacity did, and each rise cost a missed
seal. It now rises only after two good epochs.

A node that is busy with other primaries' batches would shrink its own share to nothing, so its rate is at least a third of
all the writes it computes. Shards that take appends are exempt, since their writes cost little.

## Result

512 shards and 1.25 million records, with 4 nodes, 5 sealers and the generator on five cores. 40,000 writes a second were
offered for 30 or 40 s, about twice what they can do. Each row is one run. "Before" also lacks the other speed work of its time.

| | Reads offered/s | Reads refused | Writes refused | Median ack, s | Slowest ack, s |
|---|--:|--:|--:|--:|--:|
| Before | 10,000 | 53,116 | 6% | 18.4 | 30.0 |
| Now | 10,000 | 0 | 24% | 2.9 | 20.8 |
| Now, without retries | 10,000 | 0 | 56% | | 8.3 |
| Now, without retries | 5,000 | 0 | 45% | 2.9 | 4.8 |

The median counts a refusal as infinitely slow, so in the last row nine in ten of the writes that were taken had their answer
within 2.9 s. No write ended unknown. Reads' p99 was 80 to 120 ms.

**What remains.** Some writes that a node takes still miss a seal or two. With retries, the client's ten seconds of patience
add to that, and we kept them, since a bulk writer wants to be slowed and not refused. And a node that answers in time seals
less than one that lets batches grow without bound: a preload took 22 s with these limits and 20 s without.
