# A hot shard among stalling machines

At [the full size](turning-hot.md#at-the-full-size), a shard that turned hot at 50,000 proofs a second was served after 2 to 58 s, and 6 to 16% of its reads then stayed late. The target is 1% after 4 s.
A quarter of the caches were on hosts that lost much of their time.

## The floor

A read is late if all the caches that it asks are stopped. Suppose that a quarter of them are stopped for 45% of the time, for 30 ms at once. A read that stays with its own is late about 5% of the time.
One that is hedged after 10 ms to a neighbour is late about 0.6% of the time, and next to never if the client passes over the neighbours that it knows to stall. A start cannot be quicker than one copy of the shard, and the backlog of that time.

## What we found

We stopped nodes with signals, and had the client print each late read's requests. We also read the logs of 24 dense nodes.

| Found | Changed |
|---|---|
| For 4 s after a shard got caches, and after each change of their list, no read left its own cache for 0.8 s. So the target could not be met beside one stalling cache | A read stays only while more caches keep readers waiting than answer them. That needs no clock, and also covers a late epoch or a failover |
| Nearly all later late reads were of two stalling caches that were neighbours, and hedged to each other | The first and second choice are the nearest of four that do not stall more than the others. A third may be hedged to |
| Every state's openings came from the primary. Half a second after a seal all reads need that epoch | Each home times its member, and [turns to a backup](#backups-make-openings) |
| A flood had to be half as many as the node's writes, and on full machines 900 a second for an epoch. A dense primary takes 2,500 writes, and answers 600 to 1,400 cold reads | [A shard's own past](#a-flood-or-a-backlog) tells a flood at once |
| Four or six hot shards took 128 caches each, and so every machine | The fullest and the slowest quarter are left out |
| Busy caches called themselves overrun at 30 to 130 reads a second, which asks for more caches and so moves every key | A cache needs 1,000 |
| When most caches went, so did most homes, and the members sent the shard again | Of each run of caches the likeliest home stays |
| Shards with 400 to 800 reads a second lost their caches after 30 s, overran their primaries and got new ones. A third of the hot reads were late for 10 s | A shard whose caches came for a sudden flood keeps 16 while they are [worth their cost](#when-caches-pay) |
| A second of a client's own writes raised the floors of 3% of all keys, through their hash | Each key has two floors, and the lesser counts: 0.4% |
| A crowd's clients scattered their backlogs over all caches before they had the strips, and each spent a burst of hedges. One read made up to ten requests | Until the strips come, a backlog stays where it is, and no read is hedged early. A new cache waits for its strips, and does not refer their readers to the members |
| Readers without strips had every cache fetch every page | A cache refers a distant key to its owner, unless 4 of its last 32 such misses were in that strip |

## Each change

These ran on four cores of a busy machine with IFMA, once each, with 3,000 reads a second. The figure is the share of late reads from 4 s on.

| Case | Before | After | What differed |
|---|--:|--:|---|
| 27 caches, six of them stopped for 45% of the time | 2.4% | 0.5% | The first two rows, and the floors |
| A full shard with 18 caches, whose primary is stopped for 92% of the time from 5 s on | 35% | 1.4% | Backups make openings |

The planner's and the gauge's rules have only their tests, since one machine's nodes are never full in that way.

## On a quiet machine

`scripts/turning-hot.sh` ran on 32 cores without IFMA, once for each program, with `STALLING_PART=4`, 51 nodes on eight cores, and 50,000 reads a second from five clients. In the first three rows the members had 30% of a core.
The new program was `1c8a2309`, which lacks the crowd's hedges and all that concerns caches' going. The old one lost more time to its host. No answer was wrong, and no write was refused.

| Case | Late from 4 to 10 s: before | After | The first half second with under 10% late: before | After |
|---|--:|--:|--:|--:|
| Even keys | 9.5% | **0.7%** | 3 s | 3 s |
| Keys by Zipf | 1.2% | **0.0%** | 3.5 s | 2 s |
| 200 clients in one process | 91% | 66% | Never | Never |
| Keys in four shards | 10.4% | **0.7%** | 3.5 s | 2.5 s |
| The primary is stopped for 90% of the time from 5 s on | 15.5% | **0.4%** | 2 s | 1.5 s |
| The primary is killed at 5 s | 31% | **1.1%** | 2.5 s | 2 s |

So the mean keeps the limit, but single half seconds had up to 8%. In the crowd's runs other shards had late acknowledgements too: 1.4% before and 2.4% after, in their worst 2 s. Of their reads, 13 and 35% were late then.

`fa84e8b0` then ran twice, with sixteen cores for the nodes, `PARTS=4`, and the first hot shard's members at 30%. **Keys in four shards kept the limit after 1.5 and 2 s,** with no late half second after that and no read lost.

**The crowd misses the target.** Of 200 clients' reads, 67 and 54% were late from 4 to 10 s, and still 16 to 18% at the end. They lost 152,000 and 47,000 of 500,000, and the first run had 117 writes refused. The old program gave no result within 90 s.
The members sent 2.2 copies of the shard, and the caches fetched 7.5, where five clients cause 1 and 3.7. The load itself was late for 10 to 22% of its requests. We did not find out why the members sent a second copy.
Our guess is that 600 requests, and 200 publishers' handshakes, keep a member with 30% of a core from answering its homes in time. And a client that asks each cache five times a second hardly learns which ones stall.
On four busy cores, 50 clients and 14 caches were in time 2.5 to 3.5 s after the caches came, both before and after the change to their hedges. Two clients needed 1 s. The nodes' cores were full meanwhile, with a pairing for each stray page, and with new connections.

## Backups make openings

An opening costs the primary least, since it has the leaves, and it is fetched before the seal. A backup must make nearly all the leaves for any stretch of keys, which is 35 ms with IFMA and 320 without.

| Option | Against |
|---|---|
| Each member always opens a third | It adds the leaves on two machines in every epoch, also when all are full |
| A home leaves a member whose pages come late after the seal | We built that first. The primary's head start hid that it was saturated, so about a third of the homes stayed with it, and each miss there waited behind them |
| Backups open unsealed states too | They have a state later than the primary tells of it, and a cold one never has. A refusal would fall back on the primary |
| **A home times its member from the request on, and leaves it above 0.3 s for one that is twice as quick** | A read of a fresh write waits until the backup has opened the state |

When all three are slow, a home tries each backup for one epoch in sixteen or more, and otherwise stays with the primary. The homes forget at different ages, so they come back one at a time.

## A flood or a backlog

[Ordinary shards once got caches](bugs/ordinary-shards-get-caches.md) whenever their held-back readers were let in, and the cure was to wait for an epoch. But a backlog is at most the shard's usual rate times the stall.
A shard of the full size usually has 7 reads a second, so 256 at once are no backlog. Both the node and the planner now keep each shard's mean over a minute or two, and take 32 times that for a flood.

**Our first version gave ten of sixteen shards caches** when a load began just after a restart, since every mean was near zero. The node must now lead three cool shards for each hot one, and the shard must outdo the median node.

## When caches pay

A page that is followed costs about 50 us in each epoch, on each of the two or three caches that have it, with its member's share. A read that a cache answers saves 50 to 100. So a shard needs at least one read a second for each page.
We learned that from 24 dense nodes. The rule for floods gave caches to four shards with 300 to 470 reads a second, and three pages were then supplied for each read.
A shard now needs as many reads a second as it has pages, or 1,000. That counts all its members, since a flood that a starved primary cannot serve goes on to the backups. No dense run has had this rule yet.

## Not built

| Idea | Why not |
|---|---|
| Dismissing caches whose machines turn slow | Each change of the list moves keys, and with hosts that vary there would be one every few seconds. The Go client already leaves such a cache |
| Fetching the neighbours' pages beforehand | Hedges bring them within seconds, and it would lengthen the start |
| Strips in the map, so that a first read goes to its owner | Up to 256 keys for each hot shard in every map, and a new format. A referral costs that one read a round trip |

## Doubts

- **Following costs by the shard, and not by the read.** On 24 dense nodes, six shards with 5,000 reads a second in all took 3% of every core for their caches' checks, openings and messages. The reads took 1.3%.
- A shard whose caches came for no sudden flood can still lose them, overrun its primary, and get new ones. So can any after a change of the leading sealer, which forgets the flood.
- Hedges make each page be followed by two or three caches. The caches fetched up to a third more than before.
- The TypeScript client knows no strips. Most of its reads of a shard with many caches now take a referral.
