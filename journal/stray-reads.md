# Reads that stray to backups

## The problem

On half-idle cores, six of twelve rounds of the crowd and dense shapes missed the limit on reads, with a p99 of up to 1.1 s. [A late notice](bugs/late-notice-stalls-reads.md) explained some of that, but never so long a wait.
And on dense one-core nodes, the few reads that backups answered cost a tenth of all the CPU time.

[research/late-reads](../research/late-reads) has the tools. `stalls.py` lists each stall with where its reads' time went, what the load generator and the node were doing, and where the kernel kept their threads.

## A crowd's hedges

**The second cause was that a crowd sends nearly all its reads to backups, where each costs up to ten times as much.** A client hedges one read in ten, but may save up fifty. It also leaves a primary that has stalled for two of its replies.
One client is held to its share by that. A thousand, which read five times a second each, are not. After each seal the cores are full for a moment, most reads take over 10 ms, and the backups make leaves for them. That keeps the cores full.

Three nodes had two cores without AVX-512, and 250 publishers sent 4,000 writes and 1,000 reads a second. The machine's other cores were busy. In one round, about 12,000 of 29,000 reads went to a backup, and reads took 37% of the cores.
The clients took turns on one cluster, for 12 s each.

| Read p99, ms | | | |
|---|--:|--:|--:|
| The client of d1e90294 | 86 | 300 | 1,321 |
| The same with no early hedge, and never leaving a primary | 32 | 34 | 56 |

The slowest acknowledgements of the bad rounds took 3.0 to 3.3 s, as in the comparison with the release. 3a833e14 hedged later and half as often.

| Option | Why, or why not |
|---|---|
| No early hedges | They are what keeps reads in time beside [a machine that stalls](late-reads.md#hedges) |
| Smaller savings in each client | With one hedge each, a crowd still sends all the reads of a fifth of a second. Only the node sees the sum |
| A busy backup refuses any read for which it has no terms of its own | Half built. It would refuse `get --node`, curl, and a client that is cut off from the primary |
| Such reads run on a thread that yields | They were only 15% of the cores, so a job's share would not have bounded them. With `SCHED_IDLE` they could hold up the collector |
| **The client marks a read that can go back to the primary, and a busy backup refuses only those** | Chosen |

The mark is `attempt=1` beside `local=1`, which earlier releases take and ignore. The client leaves it out after 0.4 s, and if the primary is shunned or far, so no read fails for it.
The backup asks the kernel how long each such read waited for a core, and owes 32 times that as a rest. On idle cores that is nothing. It needs no threshold of load, and it sees other processes on the same cores.

| The same rig, in turns. Read p99, ms | | | |
|---|--:|--:|--:|
| The client marks nothing | Over 1% failed | 1,834 | 3,467 |
| It marks | 348 | 130 | 46 |

What was then left was mostly the load generator's, whose two cores are full after each seal.

**The first rule refused too much.** It took no hedge while any rest was owed. On 24 one-core nodes that were 45% idle, it refused 24,000 in a minute, which by the profile is about half. A node now takes them until it owes 250 ms.
With a factor of 16 as well, the crowd had a p99 of 125 ms in one run and failed in another, at 4,500 writes a second. With 32 we could not tell the two rules apart: each failed in two runs of three at that rate, while the machine's load went past 100.

## Twelve rounds

`research/late-reads/rounds.sh` ran both shapes side by side on 32 cores without AVX-512 IFMA. **Six of twelve rounds still missed the limit.** The first row is another machine, whose disk also had a cluster with large values.
The second machine's cores waited 368 s for its host in the 340 s, where the first's waited 11.

| Read p99, ms | A crowd of 1,000, on cores 66 to 101% busy | Dense, on cores 37 to 69% busy |
|---|---|---|
| d1e90294 | Over 1% failed, twice; 1,220; 9,103 | **385**, 7, 6 |
| With the marks | **373**, 12, **56**, **86**, **201**, **79** | **1,149**, 18, 8, 8, 8, 8 |

No read of the crowd failed, and no answer was wrong. Three of its rounds had acknowledgements near or over 3 s.

- **The crowd's stalls are now in the load generator.** In nine of the ten worst it was collecting garbage, and in the tenth its cores were full, much of the time in the kernel. Its timers were up to 287 ms late, and the nodes' up to 56.
  In those five rounds, 58 to 83% of the late reads' time went by before a read was begun, or after the node had its proof. One process holds all thousand clients, so one collection stalls them all. A run with `--part` in several processes would show how much is left.
- **A dense cluster's first round after its preload still fails,** in its first 7 to 9 s. On the first machine the nodes' threads were waiting for the disk. On the second the nodes refused writes, while the crowd's cluster was being made beside them. Three quarters or more of the reads' time
  went by in the client's queue, whose window narrows when replies are slow. Alone on three cores, six full shards had as many late reads in their second round as in their first, 2.9%, mostly in the load generator. So the neighbours are the likelier cause.

**The write-ahead log is not a cause.** We held one node's writes and syncs of it for 1.5 s, three times in 22 s, and 0.09% of the reads were late. We also froze the whole file system under a crowd four times, for 1.2 to 1.8 s. That round had fewer late reads than the one before it.

## Backups that lacked their terms

On 24 dense one-core nodes, one read in 200 derived a shard's terms from nothing, for 6 to 20 ms. That was 11 us of each write, and 30 beside a hot shard. We logged each derivation on three nodes with nine full shards, each of which was stopped for a tenth of the time.
Nearly all were hedges of the latest epoch.

| Found | Changed |
|---|---|
| A commit batch's terms were sent after its seal, and by a slow primary much later, which is just when its readers hedge | The guess's terms go ahead of the seal. The commit batch's follow only if they differ, and otherwise are not made or checked again |
| A copy amended the last sealed terms, even if only a reader had derived those. The backups then had none for up to 16 epochs | It amends only what was sent |
| Terms that came after their notice were not kept for the window, so a new primary derived them for each old epoch | The next notice keeps them |
| With machines away, hedges still derived for 14 us of each write | On busy cores, one that derives keeps the next such out for 16 times its rest |

With the first two, derivations in 20 s went from 30 to none. Without transactions there had been 8. That is one run each, and the last two changes were not timed.
On the 24 nodes, with those two and the marks, derivations cost 3 us of a plain write, and 9 beside transactions.

## What a read costs now

These are us for each **write** offered, from profiles of 24 one-core nodes with 300 million records. There is a read for four writes. The first had 22,700 writes a second with transactions and kept history, and the second 30,000 plain ones, so they do not show any one change.

| | d1e90294 | 2d5c65a9 | [Floor](cold-reads.md#the-roofline) |
|---|--:|--:|--:|
| All that the profiles saw | 341 | 213 | 38 |
| Of which the read port, without the writes' streams | 91 | 70 | 6 |
| Deriving terms | 11 | 3 | |
| Checking sent terms for a reader | 5 | 1 | |
| Leaves | 9 | About 6 | |
| Finishing openings | 9 | 8 | 1.4 |
| Pages and values, in memory and on the disk | 24 | 19 | 0.8 |
| Parsing, and the socket | 12 | About 10 | 3 to 4 |

**The rest is flat, and we changed none of it.** No function but a system call has over 2 us. A node gets a read each 3 to 4 ms, so each finds its code and data in no cache, and fills one lane of eight.

| Not built | What it could save of a write |
|---|--:|
| One pass over the query | 1 us |
| Keeping the kernel's file of waits open for each thread | 0.7 us |
| Keeping a copy as its changes until a reader comes. Each now fills 35 KB | 2 us, and some collections |
| Hedging less from load machines that are starved themselves | Up to the 9.5 us that hedges cost |
