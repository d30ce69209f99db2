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
