# From a seal to its notices

## The problem

No write is acknowledged before its node has the epoch's notice. At full size, with 8,192 shards that all change and five sealers of two cores,
the notice reached half of the nodes 266 ms after the seal was due, and the last after 504. With a seal each second that is half an epoch.

By count the limit is about 55 ms, but everything was done in a row.
These are ms of CPU for one sealer and epoch, in a profile of `BenchmarkSeal` on four busy cores.

| The leader checks reports | Applying the seal | Updating the top's sums | Top openings | 246 notices | Collecting garbage |
|--:|--:|--:|--:|--:|--:|
| 87 | 24 | 14 | 57 | 22 | 24 |

On the machines of the full size, the openings took 111 ms, and the leader's checks 240.

## What was built

- **Reports are checked as they come,** in batches. A weight is now two halves of 64 bits, joined by the endomorphism. 8,192 reports take 38 ms in batches of 1,024, where one batch took 42.
- **Cuts are staged.** With 512 or more, the leader puts them in the log ahead of the seal, which then only names them. Staging decides nothing: a cut is tested when a seal names it.
- **The view is foreseen.** A sealer applies a proposed seal to a copy of its ledger, and computes the sums and openings during the fsyncs. It shows them only if that very seal commits.
- **The top's sums share their inversions,** which took their update from 11.5 ms to 5.6.
- **Notices leave as they are made,** and no longer after the last. Each group is signed while it is in the processor's cache, which takes about a seventh off making and signing.
- **The sealers divide the openings,** from 1,024 shards on. Each opens its own stretches first and sends them to the others, and then opens what it still lacks. So it waits for nobody.
  It need not trust them either, since nodes check every opening before they use it. The links among the sealers carry 20.6 MB an epoch in place of 16.3.
- An epoch in which no shard changed uses the last one's openings.

## Results

`BenchmarkSeal` runs the five sealers in one process, on the real clock and disk, without sockets. These are ms after the seal was due, as the medians of three runs in turns,
on an otherwise idle Zen 3 machine. It has no IFMA, so all the openings take 270 ms there, and 47 with it.

| | Proposed | Signed | Half notified | All notified |
|---|--:|--:|--:|--:|
| 246 nodes, before | 39, 33, 31 | 107, 87, 75 | 443, 415, 409 | 468, 435, 428 |
| With all but the division | 16, 17, 16 | 42, 43, 43 | 356, 391, 374 | 382, 415, 394 |
| 30,000 nodes, before | 21, 21, 20 | 69, 63, 64 | 293, 279, 270 | 345, 338, 322 |
| With all but the division | 8, 5, 4 | 37, 38, 33 | 225, 226, 233 | 277, 284, 275 |

We had guessed that foresight would hide most of the openings. It hides only as much as the fsyncs take, and that is why they are now divided.
A later set of runs on the same kind of machine has everything. The host was busy during its second pair.

| | Signed | Half notified | All notified | In the worst epoch | CPU-s an epoch, all five |
|---|--:|--:|--:|--:|--:|
| 246 nodes, before | 88, 112, 76 | 446, 493, 420 | 459, 509, 448 | 712, 677, 524 | 4.2, 4.4, 3.9 |
| After | 39, 60, 47 | 111, 142, 127 | **121, 154, 137** | 199, 306, 186 | 1.4, 1.8, 1.5 |
| 30,000 nodes, before | 83, 88, 56 | 341, 343, 263 | 381, 411, 313 | 576, 1,160, 448 | 3.8, 3.8, 3.1 |
| After | 32, 41, 38 | 132, 153, 151 | **172, 201, 188** | 251, 466, 335 | 2.2, 2.6, 2.6 |

So the limit of 55 ms is not reached there. A fifth of the openings is still 27 ms on two such cores.

On 60 real machines with 1,969 shards, the division took the sealers' openings from 1.65% of their time to 0.75%. The notice came 40 ms after the seal for half of the nodes, and 94 for the last.

With 30,000 nodes a notice costs about 14 us and its socket: 4 to make, 6 to digest and sign, and 3.5 to encode. That is 41 ms on five sealers of two cores, and is what remains at that size.
On real machines with 10,080 nodes, whose memory was cold, a notice took about 80 us with its socket. At that rate the last of 30,000 would leave about 250 ms after the first, though nodes with writes to answer go first.

## The sealers' own part

The last notice of the full size came 0.3 s after the seal, by the nodes' logs. Those include each node's own wait for its core. So the sealers now log their stages too, at the level `debug`.
These are ms after the seal was due, as the median and the worst over all sealers and epochs. The first row is one run of `scripts/leader.sh` for 15 s, on an idle machine without IFMA.

| | Proposed | Committed | View built | Last notice sent |
|---|--:|--:|--:|--:|
| 8,192 changing shards, 17 nodes, sealers of two cores | 6, 21 | 17, 41 | 89, 125 | 107, 175 |
| 830 shards on 24 dense nodes, sealers of one core, with transactions; the median and the 99th percentile | 15, 55 | 39, 142 | 30, 135 | 48, 157 |

**The limit of 55 ms is missed, and nothing was changed for it.** With IFMA, a sealer of `BenchmarkSeal` spends these ms of CPU between a proposal and its last notice: 18 to apply the seal, 19 on the top's sums, 20 to 50 on openings, 8 on the statement, and 26 on notices.
That is 45 to 60 ms on two cores, and the 18 run on the loop alone. No one of them is large any more. With a tenth of the shards the slowest epochs still take 150 ms, so we take the tail for the hosts' and the disks'. The full size has yet to show that.

## Counted, and not built

| Option | Why not |
|---|---|
| Acknowledge first, and send the openings later | A read that follows an acknowledgement would wait in its place, and reads have the tighter limit |
| Nodes compute the last level of their openings | They would be sent 47 MB an epoch |
| Nodes apply the openings' common factor | It saves the sealers 1.65 times, and each replica would repeat that work |
| Homes chosen so that each needs few shards | A shard's members are spread at random |
| One signature for 16 notices | It saves a part of the 6 us for the digest and signature, and changes the message |
| Keeping a notice's encoding from its digest for its sending | It saves about a tenth of a notice, and the bytes could go stale |
| Addition chains found by search | The stencil's 30 additions and 34 doublings become 33 and 21, which is about a tenth less |

## What failed

**An affine stencil.** All rows of a level take the same steps, so they can stay affine and share an inversion at each. By multiplications that promised under half the time.
It took 1.9 to 2.3 us a row, against 1.75 to 2.1 for the projective one. We had counted only the multiplier's instructions. With its loads, stores and reductions an affine step has about
1,200, against 1,151 for a doubling and 1,722 for an addition. [The patch](../research/affine-stencil/README.md) is kept. Without IFMA the count says 1.5 times faster, which was not tried.

**Elections.** The change of timing made a simulation of distant sealers fail. Two of them had both won their pre-votes and then split the real one, twice in a row. The higher seat now gives way.
The slowest of 120 simulated elections takes 1.05 s, where it took 1.97.
