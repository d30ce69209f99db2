# The production shape on many machines

## The questions for 24 dense nodes

These were written before the machines started. One machine cannot answer them: it has no room for 24 nodes of 37.5 million records, and its cores do not stall as these hosts do.

1. Does the production mix still collapse at three times its peak, and how soon are the limits back?
2. Do the new rules for relief and hand-backs hold when two nodes and the leading sealer are away?
3. Where do a write's microseconds go at the full density, and where do a start's after a power cut? The profiles decide what is made faster.
4. Why are transactions and kept writes late at a load that plain writes bear?
5. Do the scripts work with an archive and a bucket, so that the full size can be run once?

## The method

There were 24 nodes and five sealers of one core each, with 300 million records in 820 shards, so each node had the 37.5 million of the full size. An archive kept an eighth of the keys, and backed them up to SeaweedFS on its own machine.
Five machines of four cores sent the loads. All were virtual, with AVX-512 IFMA, and their hosts took 3 to 19% of the nodes' time, more as the load rose. We did not time bare TCP handshakes.

The **mix** is the registry load at 22,680 writes a second, with 456 kept writes, 342 transactions of four keys, and a hot shard with 5,000 reads and 500 writes. The kept writes, the transactions and the hot shard had publishers of their own.
A power cut dropped unsynced writes of the logs, but not of the stores, and emptied the file cache. A machine that was away had its processes frozen, and then killed and started with a cold cache.

The same registry ran five builds in an hour, while the fixes came. **Each cell is one run,** and a column differs from the last by many changes, so the table shows no change's gain by itself. The entries of those changes do.

## What 24 dense nodes showed

| | d1e90294 | The second build | The third | The fourth | The fifth |
|---|---|---|---|---|---|
| The registry load alone | | | | 28,300 sealed a second, none late, at 255 us each | 39,700, none late, at 207 us |
| The mix: late plain writes, kept writes and transactions | 0.3 to 1.8%; **40 to 56%; 81 to 91%,** and up to a quarter refused | | 0.1 to 2.6%; none; 1 to 3% | 0.4 to 13%; up to 4%; 1 to 13% | With 2,000 hot reads: 0.1 to 0.8%; none; 1 to 3% |
| 90,000 offered with the mix: sealed a second | | From 47,000 down to 28,000, in three minutes | | From 22,000 up to 37,000, in 90 s | |
| Meanwhile: reads answered late; reads refused | | 60 to 94%; up to 28% | | 15 to 29%; 34 to 44% | |
| Meanwhile: late kept writes and transactions | | 54 to 100%; all, and 95% refused | | None; 5 to 10% | |
| Then 15,000: until 1% of plain writes are late | | Over 60 s | | 20 s | |
| Two nodes are away for 60 s: late and refused writes in the worst 10 s | | | **65%; 14%** | | With the leading sealer: **53%; 10%** |
| A power cut everywhere: until under 1% of the writes are late | 147 s | | Three tries, with other rules for the checks: none in 130 s | 118 s | 80 s |
| When half, 90% and the last of the nodes served 95% of their replicas | 81, 103, 104 s | | | 73, 101, 105 s | 28, 44, 64 s |

`bench` judged over 50 million sealed writes, and found no wrong answer. Five histories had 97,895 sealed writes. Their one violation was that the archive was behind at the very end, when its disk was full.

1. **The mix no longer collapses,** and light publishers came through the last overload nearly unharmed. Writes that were taken still waited up to 10 s.
2. **Relief made the first loss worse.** It chased noise, with 15 moves a second, and each new primary read its pages from the disk. The second loss was on machines that the hot shard had already filled.
3. **A hot shard costs by its caches, and not by its reads.** Even 2,000 reads and 500 writes a second took 12% of every node's core, since 16 caches followed its pages.
4. **Transactions were late because their offers waited behind all plain writes,** and their retries then kept the nodes busy.
5. The scripts worked. The archive took 20 GB for 9 GB of records, since it made a new full copy whenever it had grown fivefold.

The machines gave out at about 70% busy and 10% stolen. The tunnels and the kernel took 17 to 23% of each core, outside the node's process.

## The questions for the full size

These were written before the load began. A tenth of the size has a tenth of the sealers' work, and a hot shard weighs on it several times as much.

1. Do 3 billion records keep the limits in the production shape for ten minutes, and where does the time go?
2. What is the highest rate with at most 1% of the writes late?
3. What do overload, lost machines and a power cut cost there?

## The full size

This is one run of `fdc764e4`, of 28 minutes, with 3 billion records on 246 nodes of one core and five sealers of two. An earlier build had made the registry and filled it. Thirty-three machines of four cores sent the loads.
The method and the limits are those of [the earlier runs](where-the-time-goes.md#the-method). We did not time bare TCP handshakes, so reads are also given for the **quiet** load machines, which lost under 3% of their time.

One archive of two cores kept **a 96th of the keys,** since its machine had to hold its index, the bucket and the bucket's 17 GB of opening key.
The mix had 226,800 plain writes a second, 4,560 kept ones under eleven prefixes, 3,420 transactions, and a hot range with 50,000 reads and 1,000 writes.

Two rules have changed since. The Go client then failed reads unsent while nodes were full, which [was taken out](bugs/burst-of-reads-is-shed.md). And from the ninth minute the sealers shed transactions after each late seal, where they now wait for a second one.

| Phase | Took | Limit | Half, 90% and the last of the machines | Computing, sending, disk, stolen, idle | Why the last were last |
|---|---|--:|---|---|---|
| Making a key of 8,320 slices | 682 s | Not counted | One machine of 8 cores | | |
| Preloading | 525 s | 110 s | 498, 523, 544 s | 40, 36, 1, 13, 9% | The cores were full, and there was no tail |
| A start with no load: every shard has a quorum | 30 s | 15 s | | | |
| 226,800 plain writes offered, from 20 to 50 s | 211,200 sealed; 0.2% late. A write: 1.4 and 2.2 s. A read: 3.2 and 17 ms; 2.5% late, and 0.2% on quiet machines | 0.55 and 1.05 s; 2 ms | The notice: 86, 115, 208 ms after the seal | 20, 23, 1, 4, 53% | 99% of the missed seals were on a tenth of the machines. In the first 10 s, 3.7% of the writes were late |
| CPU for each write | 303 us in the nodes | 38 us | | | |
| **320,000 offered, for 50 s** | **298,000 sealed; 0.09% late.** 1.5 and 2.1 s. Reads 2.4% late, and 0.6% on quiet machines. 252 us | | | 24, 26, 1, 5, 44% | 0.2% of the batches missed, four fifths of them on a tenth of the machines, with 7% stolen against 2.5% |
| Its epoch: the last batch is closed | | | 552, 442, 124 ms before the seal | | |
| It is computed | | | 505, 380, 53 ms before | | |
| The backups are ready | | | 289, 60, 7 ms before | | |
| The notice has come | | 55 ms | 88, 123, 150 ms after | | The sealers |
| The epoch is readable | | | 100, 140, 390 ms after | | |
| 457,000 offered, for 50 s | 417,000 sealed; **10% late,** and 1.4% of requests refused. 275 us | | The notice: 106, 157, 242 ms | 37, 40, 1, 13, 11% | The cores were full. A fifth of the batches missed, evenly |
| The mix without the hot range, for 15 s | 0.7% of plain writes, 0.5% of kept ones and 2.3% of transactions late | | 140, 218, 276 ms | 27, 27, 1, 5, 41% | |
| **The whole mix, for two minutes** | **68% of plain writes, 60% of kept ones and 99% of transactions late** | | **477, 602, 680 ms** | 31, 34, 1, 9, 25% | The leading sealer; see below |
| The hot range's start, in that state | **91% of its reads late at 4 s, and 19 to 50% from 20 to 30 s** | 4 s | | | |
| The whole mix, once a late leader sheds, for a minute | **13% of plain writes late;** half of the transactions sealed | | 228, 338, 436 ms | 31, 33, 1, 7, 28% | The same |
| With 1,500 transactions a second, for 110 s | **30% of plain writes late** | | 375, 490, 604 ms | 31, 33, 1, 8, 28% | The same. The leader changed twice in 4 s with no fault |
| In that state, twelve machines and the leading sealer are off for 60 s | **Up to 87% late and 35% refused.** Roots up to 3.2 s apart | | 446, 590, 750 ms | 35, 38, 1, 10, 17% | |
| The mix without transactions, in two stretches of 40 and 50 s | 0.1% of plain writes and up to 0.8% of kept ones late. Hot reads 7 to 15% late, and 0.2% on quiet machines | | 110, 149 to 201, 200 to 250 ms | 24, 28, 1, 5, 42% | Two of the six hot load machines lost 27 and 52% of their time |
| A power cut everywhere; the transactions stop 32 s later | **Under 1% of plain writes late after 70 s.** Then 1.8% of kept writes and 6% of reads were late, 1% on quiet machines. The slowest write took 68 s | 15 s | Serving 95% of their replicas: 38 s, 69 s, and one not in 140 s | 40, 40, 1, 9, 9% in the first 70 s | The last lost 20% of its time |
| 870,000 offered without transactions, for three minutes | 378,000 sealed in the last minute. **Of the plain writes 30% were sealed late, and 54% refused. A fifth of the reads were answered late.** 94% of kept writes and 78% of the hot range's were late or refused | | 146, 277, 389 ms | 37, 43, 0, 16, 4% | |
| Then 150,000 | Writes in time after 10 s | | | | |
| Twelve machines and the leading sealer are off for 60 s, without transactions | **6% late in the worst 10 s,** just after their return, and at most 0.1% refused. Three copies about 55 s after it | | 172, 305, 449 ms | 32, 36, 1, 9, 23% | Copies and checks on machines that were 73% busy |
| 10,000 transactions a second alone, for 35 s | **All sealed; 5% late** | | 182, 308, 388 ms | 13, 13, 0, 3, 72% | Not found |
| Two machines are destroyed, under 226,800 plain writes | At most 0.2% late. Three copies after about 70 s | | 100, 145, 190 ms | 22, 24, 1, 5, 49% | |

**The archive** took 0.25 cores for 3,100 writes a second, which is 81 us each and 0.32 of the nodes' time. That includes its fixed costs, and would make 16 cores at 200,000.
Its backup was at most 3.5 s old, but for 14 s in the power cut. It was whole only 15 minutes after the archive had joined, since the key went up one file at a time. Four now go at once.

`bench` judged 376 million sealed writes, and found no wrong answer. Three rounds of transactions were interrupted, and not judged. The recorded history covers all but the destroyed machines. It had 54,018 sealed writes, 4,506 transactions and 420,069 proofs, and no violation. No node passed its memory budget.

1. **The production shape does not keep the limits, so there is no run of ten minutes in it.** Transactions and a hot shard each do alone, or nearly, and together they do not.
2. The highest rate within the limit on writes lies between 298,000 and 417,000. We tried none in between, so 300,000 itself was not shown.
3. Overload does not collapse, and a power cut now costs 70 s. Both were measured without transactions.

## What stands in the way

**Transactions wait for the leader, and the leader for them.** This is our reading of the logs. A node makes its offers only once it has the last seal's notice. With a hot range, some tens of nodes are late in each round, which drops a third or more of the transactions.
The leader must subtract their other parts before it proposes, so the notice comes at 0.5 s and not 0.14. All nodes are then late, more is dropped, and plain writes miss their seals with the offers.
It began within 4 s whenever the transactions were started again at their full rate, and ended within 15 s when they stopped.

The leader's machine was 75 to 82% busy, of which its process had about 115% of a core. That profile is flat: the checks of cuts and offers took 16%, decoding 12%, the collector 10%, the choice 9%, and the transport and the loop most of the rest.
Its floor is 165 ms of checks an epoch and 45 us for each dropped offer, or about 0.4 cores here. Each epoch's share falls in its last half second, when the two cores also carry the tunnels.

| Tried | Result |
|---|---|
| The limit of 65,536 waiting parts a core | It shed nothing for the first two minutes, with seals 0.4 to 0.6 s late |
| That limit shrinks with each late seal | 13% of plain writes late in place of 68%, under another leader |
| Under half the transactions | 30% late, so their number is not the cause. That leader's host, and its check of the key after a restart, may have had a part |

We did not try sealers with more cores, nor offers that need not wait for the notice, nor leaving a late node's transactions uncalled so that nothing need be subtracted. The last looks cheapest, and should come first.

- **A write costs 252 us at 298,000 a second, against a target of 230 and a floor of 38.** At 211,000 it costs 303, as before, so much of it is the price of a batch and not of a write. The profile is flat.
- **Past 400,000 the cores are full,** and 29% of each is the tunnels and the kernel outside the node.
- **Late reads follow the load machines' stolen time,** as they did before.
- **In overload, a publisher whose keys lie on one node is a heavy one there,** however light it is in the registry. So kept prefixes and the hot range lost most of their writes, which on 24 nodes they did not.
- **A twentieth of the machines costs 6%, where 3% is the target.** Nothing was late beyond 2% until the copies had filled the others, and the returning machines' checks then came on top.

We did not run a restore from the bucket, or archives for all keys.

## 30,000 nodes

This question was written before the machines started. One earlier run of two had not recovered 125 s after a power cut, and left no logs. [Refused reads no longer go to the seeds](bugs/refused-reads-swamp-the-seeds.md), which may have been the cause.
Are writes now in time within 60 s of a power cut everywhere, at 200,000 a second? That effect grows with the number of nodes, so a smaller run cannot tell.

We ran `c2c9b3ac` twice, on 150 machines of six cores, with seven sealers and 24 load machines of six. Each load machine wrote to every shard. The hosts took a tenth of the servers' time, and over a quarter from a tenth of them.
**The first run was our slip.** We gave the load 6 s to get ready, and 21 of its 24 parts refused to start late. That showed only after the cut, so it had an eighth of the load.

| Sealed a second | Before the cut | Cores in the nodes | After the start that followed a power cut |
|--:|---|--:|---|
| 25,500 | No late write, and 0.15% late reads | 126 | Writes in time after 40 s, but for 15% late in one later stretch of 10 s |
| 203,000 | 0.05% of writes and **10% of reads** late | 223 | The first root after 18 s, and the first writes after about 30. **47% late at 50 s, 5% at 70 s, and 12% at 100 s,** when the load ended |

No answer was wrong. **The target of 60 s is missed, and what remains is in some clients.** From 64 s on, 21 of the 24 load machines had at most 0.1% of their writes late, and the leader's seals were on time.
The others had 4, 12 and 91% late. The last lost 37% of its time, was half idle, saw roots up to 10 s apart, and still had writes from before the cut, 111 s old. It had been in time before the cut.
We did not find out what keeps a starved client in that state. The earlier runs' slowest writes also grew with the time since the cut, so this is probably their cause too.
