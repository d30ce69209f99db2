# Why reads were late on idle machines

## The problem

At the full size, with 246 one-core nodes that were 40% idle, 17% of the reads took over 25 ms. [That run](where-the-time-goes.md#after-them) did not find the cause.
We expected it in the nodes: a read behind a batch, a collection, or an fsync. **It was in the client and on the load machines.**

[research/late-reads](../research/late-reads) has the tools. An overlay logs each step of each read, in the client and in the node, and scripts add up the steps of the slow ones.

## Where the 17% came from

**About eleven points were the load machines' own stolen time.** These are medians over stretches of 2 s, for each of that run's eight load machines.

| Stolen from the load machine, % | 3 | 3 | 8 | 12 | 14 | 15 | 24 | 31 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Late reads, % | 4.7 | 5.5 | 5.6 | 8.2 | 8.8 | 13.6 | 20 | 57 |
| The median read, ms | 4.1 | 3.9 | 4.8 | 7.3 | 6.7 | 8.3 | 12.5 | 30 |

No server can mend that. `bench` now reports how late it began its own reads, but that shows only a part of it: on a machine with 23% stolen, 0.04% were begun late.
We suspect that the rest goes by while requests and replies wait for a core to be woken. So judge a load machine by its stolen time and its median.

**About four were a wait for the epoch.** Reads of older epochs, which cost more, had a p99 of 60 ms where those of the latest had 130. Only the latter wait for anything.
Once `Root` has returned an epoch, no read of that client may be older, and `bench` follows the roots. The nodes' logs had the epoch readable from 0.2 to 0.6 s after its seal.
The five sealers sent their notices up to 0.25 s apart, and a node then needed 46 ms in the median and 253 at p99. A follower hears of the epoch from one node, and its reads wait for all the later ones.

We replayed those times, with a follower that asks a random node.

| A follower gets the root | Late reads, % | The root is later by, ms |
|---|--:|--:|
| At once | 4.0 | 0 |
| When the node's own slowest of 16 epochs would have come | 0.86 | 210 |
| The same, of 32 | 0.57 | 272 |
| When 97% of all nodes had the last eight, which the sealers would have to gather | 0.20 | 260 |
| 0.6 s after the seal | 0.15 | 257 |

All of these forecast, and all delay every follower, though most never read meanwhile. The [head start](tails.md#reads-waited-for-the-slowest-node) that we once dropped was one of them.
Two other ways out were no fix. The client could stop promising that reads are as new as its root, or `bench` could follow the roots with a second client.

**A client that reads needs no forecast, since every answer names its epoch.** `Root` now keeps a new root back until no answer has been of the epoch before for 40 ms, and for 0.5 s at most.
One call waits in place of hundreds. A client that is not reading does not wait, and no message has changed. The TypeScript client is as it was.

On 60 such nodes, with that change alone in the client, roots were held for 94 to 113 ms in the median. Waits for the epoch made at most 0.03% of the reads late.

| From 20 to 68 s of that run | | | | |
|---|--:|--:|--:|--:|
| Stolen from the load machine, % | 1 | 8 | 17 | 23 |
| **Late reads, %** | **0.28** | **0.38** | 2.07 | 1.07 |
| Of which the load machine heard nobody | 0.00 | 0.03 | 0.79 | 0.24 |
| A slow node, and no hedge in time | 0.11 | 0.21 | 1.12 | 0.70 |
| A slow node, and a slow hedge | 0.15 | 0.12 | 0.09 | 0.09 |

That is a quarter of the nodes, whose notices are closer together, and we have no run of that size without the change.

## What a read waits for in a node

These are from the same run, in ms from when the node took the request until it had the proof. They include what the host stole.

| | Share of their kind | Median | p90 | p99 |
|---|--:|--:|--:|--:|
| The latest epoch, from memory | 55% | 0.1 | 0.4 | 3.2 |
| The same, with the disk | 45% | 0.6 | 2.5 | 12.5 |
| An older epoch, with the disk | 94% | 0.7 | 3.2 | 23 |
| A hedge at a backup, with the disk | 88% | 1.2 | 7.1 | 33 |

On cores of their own, three nodes at four times that load took 0.3 ms in the median from a request's sending to its proof, 1.0 at p90 and 5.4 at p99.
We went through the kernel's switches around some fifty requests of over 8 ms. In most the node's core was idle or on a job that yields, and the time was the client's. The node's own waits, of 5 to 10 ms,
mostly met a collection, whose threads do not yield. Collections are 1.6% of a full node's CPU time, and those requests took at most 17 ms, so we left them.

The first 8 s of a load have 2 to 6% late on any load machine. The nodes are then slower at everything, and connections are being made.

## Hedges

A read asked a second holder after three times the usual latency. Where that is 6 ms, the second answer came too late. We replayed three load machines' logs under other rules.
A hedge takes what the next request to another node took, and a backup's extra time. The figures are late reads in percent, over the first 68 s, with the hedged ones in brackets.

| Rule | 1% stolen | 8% | 17% |
|---|---|---|---|
| No hedges | 1.55 | 1.66 | 2.89 |
| As it was: three times the usual, for one read in 20 | 0.60 (3.2) | 0.85 (2.9) | 2.26 (2.6) |
| For one in 10 | 0.54 (3.4) | 0.84 (3.0) | 2.26 (2.7) |
| 5 ms after the usual, for one in 20 | 0.57 (3.4) | 0.70 (3.5) | 2.00 (3.6) |
| **Both** | **0.41** (4.0) | **0.53** (4.1) | **1.84** (4.2) |
| Both, and from 8 ms in place of 10 | 0.35 (4.8) | 0.51 (4.7) | 1.83 (4.6) |
| Both, and also if the node is answering others | 0.34 (4.5) | 0.46 (4.6) | 1.77 (4.8) |

Both hold only while the usual latency is under 10 ms. Above that the cause is load, and hedges would add to it. The last row was left out for that reason too.

Reads of older epochs and short ranges hedged after 200 ms, which is twice their limit. Their p99 was 60 to 100 ms, and the few hedges that they made took 7 to 12. They now wait for 50 ms.

**One stall closed a node's window.** Each reply that took over 50 ms took one request off the window, so a single stall left three requests to carry its backlog. On two full cores, half of the late reads' time went by in
the client's queue. The window is now halved once for each slow round trip. Two pairs of runs could not show what that gains: 3.3 and 3.1% were late before, and 0.03 and 12% after, on a machine whose speed moved by a third.

One of six nodes was stopped again and again, beside 2,400 writes and 2,400 reads a second. Each cell is one run of 16 s, with the same servers.

| p99 in ms: the latest epoch, older ones, ranges | The client of 100e523a | Now |
|---|---|---|
| For 80 ms in every 100 | 7.5, 77, 12 | 6.8, 54, 44 |
| For 0.2 s in every 1.3 | 7.3, **131**, 7.6 | 6.3, 52, 9.1 |

We had also meant to make the client forgive nodes for its own stalls. The logs showed no need: it hedged less on the machines that lost most.

## Past the peak, readers made the overload

A tenth past its peak, the plain shape sealed 42,700 a second where it had sealed 60,500, and most reads were refused. A profile showed reads at 45% of the CPU in place of 27, and the difference was leaves and terms that backups made.
A node that was behind with its writes held its reads back. Clients took them to the backups, where each costs up to ten times as much. Those then passed their share of the cores, and refused their own shards' readers, who went to backups too.

Three nodes had two cores without AVX-512, and were offered 24,000 writes and 6,000 reads a second for 16 s. They could seal about 21,000. The clients took turns on one cluster, whose machine's speed moved by a third.

| The client | Sealed a second | Late reads, % | Leaves' share of the CPU, % |
|---|---|---|---|
| As it was | 18,200; 11,700; 16,400 | 31, 72, 70 | 15, 17, 18 |
| It leaves a primary that answers slowly, or refuses, only for a backup that is not stalling | 21,200; 21,300; 14,900 | 26, 30, 40 | 3, 9, 8 |
| As it was, on a second cluster | 13,700; 10,400; 14,700 | 46, 74, 47 | 11, 18, 14 |
| **That, and a refused read waits for its primary too** | **20,300; 21,400; 20,700** | 31, 4, 15 | 9, 3, 5 |

A primary that is silent still loses its readers at once. One that refuses may be lying, so a read spares the backups only for three rounds, or 3 s.

We also had backups treat such reads as of low priority again, [as once before](scheduler.md#what-we-got-wrong). [The patch](../research/late-reads/backups-give-way.patch) applies to af3dfd41.
Quick refusals made the backups look better than the primary, so clients sent them more: 12,700 of 78,000 reads were refused once, and reads took 47% of the CPU. A second run was no worse than without it. We left it out.

## What a read costs, and why it stays so

**No read became cheaper.** These are us for a read of the registry mix. The first two columns are from `perf` on three nodes with about 3,000 reads a second each. The last is from the profiles of 20 virtual one-core nodes of full density, which
took 236 reads a second each, and leaves out the kernel's work for the tunnels. None has the runtime's scheduler, which adds 12 to 14 us in the first two, for writes too.

| | Plain | Without AVX-512 | Full | [Floor](cold-reads.md#the-roofline) |
|---|--:|--:|--:|--:|
| The stencil, and the rest of an opening | 12 | 30 | 55 | 5.6 |
| Leaves and terms for old epochs and backups | 6 | 3 | 49 | |
| The page and the value, from memory | 8 | 8 | 22 | 3.2 |
| From the disk, for 45% of the reads | | | 62 | |
| Ranges | 5 | 6 | 12 | 1.5 |
| Writing to the socket | 11 | 10 | 16 | 13 to 16 for a lone request's two calls |
| Reading it, polling and parsing | 9 | 5 | 29 | |
| Checking each epoch's terms and top openings | Not counted | 2 | 39 | |
| The rest | 14 | 13 | 58 | |
| **In all** | **65** | **77** | **342** | **23 to 26** |

A full node's reads come 4 ms apart, so each finds its code and data in no cache. Parsing a query takes 8 us there, and 1.2 in the plain shape. No part that is left is over 6% of the node, and these would each save little:

| Idea | Why it was not built |
|---|---|
| Fewer packets | A read takes 2.3 to 2.6, where two are needed. The others are the client's acknowledgements |
| Reading the disk without waking the runtime's monitor | The monitor is 5% of a one-core node, and reads cause a part of that. [Raw calls](read-floor.md#fewer-wake-ups) saved 6 to 10 us, and a safe way needs a wake-up of its own |
| One pass over the query | About 0.5% of a full node, by the profile |
| Gathering a full node's reads | Two or three would take 10 ms, which is when a client hedges |
| Several requests on a connection at once | It would halve the sockets' cost for one busy client, as batches do, and do nothing for a crowd |

Hedges are now 4% of the reads in place of 3.2. By the profile that costs a full node about 0.5% more.

## The peak on six cores

`scripts/peak.sh` now deals its rates out among clusters that run side by side. Three of those on 32 cores seemed to slow each by a quarter, so we ran two. The machine was quiet and had no AVX-512 IFMA. Each rate ran for 14 s, and the builds took turns.

    CELLS="0-5/6-11 16-21/22-27" KEY_CORES=0-31 DURATION=14s MISSES=1 RATES="four, 8% apart" scripts/peak.sh six-core --verify 0.01

| Sealed a second within the limits | First run | Second | Third |
|---|--:|--:|--:|
| 3a833e14 | 48,600 | 53,700 | 60,700 |
| 1bdd6f10 | 62,800 or more | **None: it missed at 53,700** | 66,600 or more |

**That is 1.29, under 1 and 1.10 times, where 1.4 was wanted.** The two better figures were at the top of their lists of rates, with the cores full and a read p99 of 16 and 13 ms. No answer was wrong.

**The first round after a preload is the weak one.** It sealed 8,500 to 9,500 for each CPU-second, and the second 10,400 and 11,100. It missed a limit in four of six clusters, twice with a read p99 of 110 and 214 ms.
The release's first rounds, at rates up to a seventh lower, all held. We did not find the cause. Leaves that the preload dropped and its compactions are the suspects.

Otherwise the cores end the peak, and no longer the reads' tail. With 50b7fe4a, acknowledgements broke at 60,500 a second while reads had 16 to 21 ms.

Other traffic ran once, on 50b7fe4a, for 25 s at each rate, with three clusters side by side. The release was not run in these shapes, which are new. All kept every limit.

| Shape | Offered writes a second | Cores in use, % | p99 in ms: the latest epoch, older ones, ranges |
|---|---|---|---|
| `large-values` | 10,000; 20,000 | 27; 49 | 5, 5, 8; 8, 8, 10 |
| `ascending` | 15,000; 30,000 | 14; 21 | 6, 7, 7; 10, 33, 8 |
| `old-reads`, with as many reads | 15,000; 30,000 | 47; 80 | 10, 10, 12; 16, 18, 23 |

## Stalls in the last comparison with the release

In [the last comparison](../docs/performance.md#writes-and-reads), reads broke their limit in four of nine rounds of the crowd and in two of three dense ones, where those of 3a833e14 never did. The cores were half idle.
**We did not find the cause of that difference then.** [A crowd's hedges](stray-reads.md) were one, and a late notice another. Smaller runs of 218cb19d on a shared machine showed two ways in which reads are late on such cores. The release showed signs of both, but was not logged.
Our build logged slow requests, waits for an epoch, delays at the gate, slow advice on huge pages, and late timers.

**A slow fsync can keep an epoch from one node, and its readers wait.** Three nodes and five sealers had three cores and 5,000 writes a second, for two rounds of 25 s. Every 25th sync of each thread was delayed by 1 s:

    strace -f --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=1s:when=25+25 shardroot dev ...

| With delayed syncs | Stalls of reads | Late reads, % | Read p99, ms | Acknowledgements' p99, s |
|---|--:|---|---|---|
| 3a833e14 | 1 | 0.03, 0.28 | 3.9, 5.9 | 4.4, 4.4 |
| 218cb19d | 4 | 0.29, 0.37 | 8.5, 7.9 | 2.9, 3.3 |

In each of the four, requests to one node took 0.5 to 0.6 s, and that node logged their wait for an epoch that the client already had. `Root` keeps a root back for 0.5 s at most, which hides only half of such a delay.
We suspect that the slow sync was that of the node's home sealer, whose notice then comes late. We did not trace that. A seal each second would give it twice as many chances as the release has.
It fits the failed rounds, which had several clusters on one disk, and three of which had acknowledgements of about 3 s. But four stalls against one prove no difference, and no round here broke the limit for reads.
The next step is to record the sealers' sync times in such a round, and then to see why a hedge does not save these reads sooner.

**A crowd's load generator is busiest just after a seal.** With 500 publishers at 8,000 writes a second, it had two cores, and the servers two others. The three rounds had a read p99 of 148, 73 and 38 ms, and the release's, which were 20 s long in place of 30, had 27, 27 and 20.
The late requests came in bursts just after seals, from all three nodes alike, and the nodes logged few slow ones. The generator's cores were full in such bursts, and its own timers up to 189 ms late.
A third of its time then went to the publishers' replies, and a fifth to their next writes. Its collections took up to 0.2 s, and it touched fresh memory for the first seconds of a round.
The failed rounds gave it nine cores, so this may be only the fault of a small rig.

**The dense shape did not stall here.** Eight full shards at 6,000 writes a second had a read p99 of 7.5, 8.1 and 5.8 ms. Sixteen at 9,000 had no second above 19 ms in the 29 s that they ran.
In the logs that we went through, the gate delayed no round of reads, and the slowest advice on a huge page took 18 ms.
