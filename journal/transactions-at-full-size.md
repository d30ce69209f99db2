# What 10,000 transactions a second cost the leader

The question was whether two-core sealers can take 10,000 transactions of four keys a second over 8,192 shards. Nearly every shard then has offers in every epoch, about five each.
We ran an eighth of that on one machine, with as many offers for each shard: 1,024 shards, 5,000 keys a second, and a top for 16,384 shards. The times are its profile's, times eight.

| For each epoch | Leader | Each other sealer |
|---|--:|--:|
| All its work | 900 ms | 390 ms |
| Checking offers | 250 ms | |
| Choosing and proposing, on the loop | 70 ms | |
| Decoding | 75 ms | 55 ms |

A client needs about 65 µs for a key, which is a quarter of a core for 1,000 transactions a second. So the cores would do. But an epoch's notice, round, checks and seal must all fit in one second, and three things stood in that way.

## No cut was staged

A cut with offers waited for its seal, since only that has its second outcome. So every seal would have carried about 5 MB, which [staging](seal-to-notice.md) was built to avoid, and each shard's earlier cut of plain writes was staged in vain.
Now a cut is staged with the outcome in which all its offers are taken. The seal only names it if that comes true. A shard whose backlog announces offers is not staged before them.
With 2,048 shards and 8,000 keys a second, 85 to 98% of the cuts were staged. The ledger takes no second outcome if a seal names a cut that was not staged, since a part might then be missing.

## Parts came between two shards' rounds

A shard offered all that it had when it was ready, which is after its notice and its commit batch. At the full size notices come from 0.1 to 0.4 s after the seal.
By that count a fifth of all transactions would be offered at only some of their shards, and the leader would subtract about 4,000 moves while the seal waits.

Now a new part is offered only if it came by a tenth of a gap after the seal, which is the same moment on all nodes. In the run above 1 to 3% of the transactions were incomplete.
A part that just misses that moment waits for the next round, though its notice may come later. An idle node has no such cutoff, so a lone transaction waits no longer than before.
On three nodes with 64 shards, whose notices come together, one pair of runs showed no clear gain in CPU from this alone: 86, 72 and 81 µs a key before, and 74, 81 and 69 after, at 8,000, 12,000 and 16,000 keys a second.

## Every unit was checked

A unit is used only if its offer is dropped. The leader now checks an epoch's first 512 ahead, and of the rest only those that it subtracts. If one is false it checks all, chooses again without the liars, and checks all ahead for the next 4,096 epochs.
So liars can delay one seal in an hour.

| Option | Why not |
|---|---|
| Check the outcome in place of its units | The tag would have to be subtracted too, which costs more than the check |
| Remember the units that have passed | There are 33 million, and few come twice |
| Distrust only the primary that lied | Each of thousands could spoil one seal |

## A replica's own work

Making the offers had a map for the keys, one for the pages and one for the needs, and copied each part's write three times. It now numbers the keys once. That took a node's allocations from 1.96 to 1.58 GB in a run of 20 s, with its preload.
In one pair of runs at 14,000 keys a second, that took the nodes from 80 to 63 µs a key, and the checks took the sealers from 11.6 to 8.0. Such runs vary by a sixth.

## The peaks afterwards

Three nodes and three sealers shared two cores (`scripts/kinds.sh`). A peak is the highest rate with at most 1% of acknowledgements late. The first machine has no IFMA, and ran all cells side by side, in three turns with the commit before all this.
Its host took much of the first turn's time, so that no peak was found in it for either program. These are the other two, in keys a second.

| | Plain | Transactions | Their share | Servers' µs for a key, at 11,000 | Kept history |
|---|--:|--:|--:|--:|--:|
| Before | 32,000, 32,000 | 13,000, at least 11,000 | 0.41, at least 0.34 | 133, 129 | At least 24,000 in both |
| After | 32,000, 32,000 | 13,000, 14,000 | 0.41, 0.44 | 127, 130 | 16,000, 16,000 |

So on that machine only the sealers gained, from 22 to 15 µs. Plain writes failed at 42,000, and where 36,000 was tried at that too, so the shares may be up to a quarter lower.
On a busy machine with IFMA, plain writes held 56,000. Transactions held 16,000 in one ramp, as before, and at least 22,000 in another. That is 0.29 and 0.39.

**Kept history was worse in both turns,** with 4 and 8% late at 20,000, and we did not find out why. Both programs filled their cores at that rate, and the later one took 103 µs a write against 88 and 94.
We suspected [rounds that leave shards to the next](fewer-batches.md). On one core of the other machine, programs with and without those, and the earlier one, all gave out between 10,000 and 14,000.

**What stands in the way.** At 22,000 the cores are 90% busy, and the profile is flat: 14% makes offers, 13% is the curve, and 18% the loops. A part is about one page's work, where a plain write shares its page with several.
One stall near the peak makes a round late, which loses nearly all its transactions, since each needs four shards. With so little to spare the backlog then outlasts the run.
