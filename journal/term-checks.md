# Curve work that waits for a reader

## The problem

Curve work was a third of a node's CPU. These are us for a sealed write in `perf` profiles of the nodes, on a shared Zen 5 machine whose speed
varied by 1.7 times within seconds. "The release" is b9282241.

| | 192 shards on three nodes, 14,000 writes a second | 1,024 on six, 7,000 a second |
|---|--:|--:|
| The primary's sums | 21.1 | 34.7 |
| Checking its own terms | 4.3 | 21.2 |
| The backups' sums | 5.2 | 12.1 |
| Copied terms and top openings | 1.0 | 9.4 |
| Openings | 12.4 | 27.5 |
| All of the nodes' work | 128 | 346 |

Much of it served nobody. Every job paid for a pairing, though under load two of a shard's three batches are never a cut. Backups checked copies
that they seldom served. And a backup that was read made each leaf afresh, with 32 products.

## One check, before the first use

A version of a shard's terms now says whether it has passed, and no reader takes one that has not. One routine checks computed and copied versions
alike, and only the terms that differ from the last version that passed. A node runs it as it publishes an epoch, in the pairing of the top openings.

| Terms | Weights | Checked |
|---|---|---|
| Computed from nothing | 1 to 31 | At once, so that wrong keys stop the replica before it attests |
| Moved by a batch | 1 to 31 | With the epoch, if that batch is the cut |
| Copied, of a shard that is hot or was lately read here | 62 bits | With the epoch |
| Any other | As above | By its first reader, who pays about 0.6 ms |

Short weights [were a mistake once](bugs/short-check-weights.md), because peers chose some of the points. Nobody chooses the errors in a node's own terms.
One wrong term never passes, and errors that a bug has made multiples of each other pass at most one check in 31.

Two things are given up, both only for a hardware fault that leaves a point on the curve. A primary may attest a wrong commitment, which no backup's
matches, where it used to compute it again first. And a slot's term is not checked again if its value changed and changed back between two checks.

When a check of many copies fails, the node does not search for the liar, who could then cost it a pairing for each shard in each epoch. Each copy is left
to its own reader.

In the first shape above, with half the shards, the checks and the top openings fell from 5.1 us of 128 to 1.1 of 117. That is one profile each.

We first designed a tally for the whole node, to which each job would add its sums. A failure then has to disown every version that descends from a bad one,
including those under way. Comparing with the last good version needs none of that. We also considered sending no copies until they are wanted. Sending
and keeping them costs 0.1 us a write in small shards and 1.1 at full size, and without them a stalled primary's readers would each derive a shard.

## Work that follows the reads

Each kind of work ahead of readers goes on until it has cost, without a read, about what a reader would pay for its lack. There is no setting.

| Work | Begins | Ends |
|---|---|---|
| A primary moves a family's leaf | With its first read | When the shard has changed twice over without a read |
| A backup checks copies with the epoch | With [a second read](full-shards.md#what-was-built) | When it has fewer reads than one for 256 changed slots |
| A backup keeps its readers' leaves, and multiplies only the slots that have changed since | With a read | As in the first row |
| A backup moves terms of its own | While it has a read for every six changed slots, and the memory | When it has fewer, or the shard is hot |
| An idle primary makes its terms | When it leads, and no batch waits for a core | |

Our first ratio was a read for 16 slots. In the registry mix over three sites that gained nothing in small shards, and made full ones about a third dearer
than kept leaves do. Having the primary send its slots' terms too would cost a backup about 1 us a write, by count. It needs a subscription, and is not built.

The last row came from a run at full size, in which the first ten seconds of load after a restart missed the limits. We have not repeated that run.

## Results

`go test -run xxx -bench Epoch -cpu 1 ./internal/crypto/commitment` does all the curve work of three replicas. These are us for a write, three runs each
in turns. It has one large job in each epoch, so it hides the release's pairing for each job. The backups' sums changed little, and show the machine's speed.

| Shards | The release | Its backups' sums | Now | Its backups' sums |
|---|--:|--:|--:|--:|
| 230 slots, 130 writes an epoch | 24.8, 25.2, 20.1 | 3.1, 3.3, 2.5 | 21.4, 21.8, 19.1 | 3.2, 3.2, 2.8 |
| The same, no longer read | 20.6, 17.0, 19.9 | 3.1, 2.5, 2.9 | 14.4, 14.6, 11.8 | 3.3, 3.5, 2.7 |
| The same, read on all three replicas | 46.1, 58.4, 51.4 | 2.7, 3.6, 3.1 | 40.3, 39.4, 31.8 | 3.3, 3.4, 2.7 |
| 230 slots, 8 writes | 34.0, 40.7, 34.5 | 3.6, 4.3, 3.7 | 33.1, 32.1, 26.6 | 4.5, 4.4, 3.6 |
| 4,096 slots, 1,000 writes | 30.9, 31.3, 20.7 | 3.6, 3.8, 2.3 | 26.9, 21.7, 27.2 | 3.5, 2.9, 3.5 |
| 4,096 slots, 49 writes | 62.6, 45.0, 37.7 | 5.9, 4.4, 3.7 | 44.2, 33.3, 31.3 | 5.2, 3.7, 3.5 |
| The same, read on all three | 92.1, 98.7, 75.2 | 6.5, 6.5, 5.2 | 85.4, 87.5, 64.3 | 6.4, 6.8, 5.0 |

With three reads for each write on all three replicas, the release took 367 and this code 88, in one pair of runs.

| One change taken out | Without it | With it |
|---|--:|--:|
| Kept leaves, in the third row | 52.6, 41.1, 47.8 | 40.3, 39.4, 31.8 |
| A backup's own terms, with three reads for each write | 106.5, 109.2, 126.5 | 98.8, 78.3, 99.1 |

Two clusters of three nodes and 32 shards then ran side by side at 8,000 writes a second. One had the old checks, no [combs](combs.md#combs-in-stripes)
and no shares made ahead. It sealed 11,316, 11,513 and 9,644 writes for each CPU-second, against 11,419, 11,906 and 10,442. **That is 1 to 8%, and the floor of
7.4 us for a write's curve work is far off.** The sums are two thirds of what is left, and their kernels run near the multiplier's rate.

With AVX-512 off by `GODEBUG`, the release and c079c557 ran side by side with 24 shards, at 3,000 writes a second. They sealed 3,310, 3,802 and 4,141 writes
for each CPU-second, against 3,482, 3,996 and 4,343. **That is 1.05 times at a light load, where the target is 1.3.**

The largest gain left is not in this code. At 370 writes for each shard and epoch, a busy node closed 2.8 batches of a shard and moved 307 slots,
where one batch would move about 184.

## Openings

A lone opening fills two to four of eight lanes. In a state that is read often, the idle lanes now make the shares of the slot's siblings. A loaded node
then ran 0.83 passes for each slot opened. We did not time that apart.

| Tried or counted | Why not |
|---|---|
| Multiplying by the weights' common factor in several steps | One to six additions fewer in about 100 steps, and planning one chain took 95 ms |
| Terms that are born with that factor | A third off an opening, by count, but a fifth more on each sum without a comb |
| Four lanes for each point of a lone opening | About twice as fast by count, but a busy node now gathers its reads |

## The sealers

Five sealers of 256 shards took 92 ms of CPU a second when nearly idle, and 135 to 165 under load. Curve work is about a twentieth of that, and waking up
over half. With `--cores 1` they took 124. At 8,192 shards an epoch's curve work is 57 ms for the reports, 15 for the sums and 76 for all top openings.
That is a few thousandths of such a registry's cores, so **we changed nothing in the sealers**.

## The road not taken: fewer slots

At full size a shard has 49 writes an epoch, and they share almost no slots. Only fewer slots make the curve much cheaper. This microbenchmark, of b9282241, covers three replicas and the openings.

| Slots | us a write | A record's proof in bytes, estimated |
|--:|--:|--:|
| 4,096 | 32.6 | 411 |
| 1,024 | 23.1 | 431 |
| 256 | 18.3 | 483 |
| 16 | 5.6 | 555 |

Each of 16 slots would be the top of a fixed hash tree over 256 pages. With today's pages instead, `--slots 16` cut the curve work from 20 to 8 us and raised the total from 93 to 103.
We did not build the tree. Proofs would grow by 144 bytes, every released verifier would have to change, and a write would again have a tree to rebuild, which the design sets out to avoid.
