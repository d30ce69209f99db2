# Strides for shards that are too slow to offer in one epoch

An offer is good for one epoch. A slow shard could [date its offers for the next beat](one-commitment.md#slow-shards), and no further. With fsyncs of 0.7 s on all nodes no transaction landed, and without offbeats none from 0.35 s on.

## Where the time goes

The keepers are nodes, so a slow disk delays the seal's notice by one fsync. The log is then busy with that notice, so the offers wait for two more. A round thus needs three fsyncs, whatever its work.

## What was built

A shard has a stride of one, two or four epochs, and offers only for the multiples of it. Powers of two meet, so nodes need not agree on one. This replaces the two cases that there were, with and without offbeats.
It goes by the epoch's number and not by the kind of seal, so the leader's lists of who sat out and who had two epochs became one number for each node.

- The stride is the shortest that leaves a third of a gap beside a notice and two of the node's quickest appends. A shard that misses seals all the same doubles it for a while.
- A slow shard offers each part twice. With one offer, two parts that came on either side of a round would miss each other for ever.
- A missed epoch counts as a whole stride against a primary that has been appealed to, so to be slow buys a censor no time.
- The least work that a round is allowed goes with the time that its stride leaves.

The randomized model has strides too, and catches a leader that takes an offer before its epoch.

## What was tried

The simulation sends 200 transactions in each beat over narrow links, and counts those of eight beats. The test asks for 800.

| | Fsyncs of 0.6 s, beats of 1 s | The same with beats of 2 s |
|---|--:|--:|
| Before | Under 800 | Over 800 |
| Strides, with the budget as it was | 303 | 603 |
| A stride of four only after misses, and a floor that goes with the stride | Over 800 | 0 |
| The limit goes with the stride | Over 800 | 781 |
| A stride of two wherever it just fits, and the budget as it was, four seeds | 608 to 622 | 650 to 870 |
| The same, and the budget grows in the epochs between too | 706 to 888 | 168 to 856 |
| **The floor goes with the time that is left,** eight and four seeds | **794 once, and otherwise 1,131 to 1,154** | **1,145 to 1,799** |

- Our guess that misses alone could find the stride was wrong. Each probe of a shorter one costs a round of four epochs, and the budget takes each miss for too much work.
- A floor that goes with the stride is too much when the fsyncs take most of it: with 0.9 s, no round of that size fitted the links, and nothing could cut it.
- The leader had timed a round by the last repeat of a backup's attestation, and so found no time to spare. It now keeps the first.

## The price, and the limit

A shard closes no batch between its offers and their epoch, so on such disks its plain writes wait for up to four epochs while it has transactions.
These are 32 beats of 2 s, with 640 transactions and 960 plain writes, before and after:

| Fsync | Transactions sealed | Plain writes sealed | Their median, s | Their slowest, s |
|---|--:|--:|--:|--:|
| 0.5 s | 640, 640 | 956, 953 | 2.9, 2.9 | 3.9, 4.9 |
| 0.7 s | 60, 620 | 763, 801 | 3.3, 4.3 | 4.9, 6.9 |
| 1.2 s | 0, 460 | 354, 522 | 4.6, 6.0 | 8.8, 9.9 |
| 2 s | 0, 0 | 202, 202 | 5.9, 5.9 | 10.2, 10.2 |

Transactions keep up while fsyncs take under a second. From there on each epoch lasts an fsync, and a notice and an offer can take two each, so four epochs are only just enough: at 1.2 s, two of five seeds sealed a third of the load or less.
The nodes then refuse about half of the plain writes too, with or without strides. A stride of eight would hold the others for over their patience, so it was not built.
In 13 seeds, the two tests of this on beats of 2 s fell just short once each. The older of them had in four.
None of this was run on real disks.
