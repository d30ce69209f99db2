# The hot shard at 100,000 proofs a second: the rate, but not the latency

The target is 100,000 single proofs a second at a p99 of 10 ms, on six cores, beside 20,000 writes a second. Three machines now serve that rate, at a
p99 of 0.5 to 1 s from a cold start. Six cores of one machine do not. "The release" is v0.1.0, and [cheap-proofs.md](cheap-proofs.md) has what came before.

## The runs

Three virtual machines each ran a node and a sealer on two pinned cores, with two more for the network's tunnel. Six client processes on two other machines
sent the load for 20 or 30 s, from a cold start. The p99 is the worst of three clients. A bare UDP echo ran beside each run, and shows what the network and the
hosts added. Rows are in order, and the builds differ in how clients shed keys ([below](#clients-undid-the-division-of-keys)).

| Build | Reads a second | p50 | p99 | The echo's p99 | Failed reads |
|---|---|--:|--:|--:|--:|
| The release | 50,000 | 4.3 ms | 37 ms | 11 ms | 0 |
| All keys shed | 50,000 | 4.6 | 109 | 13 | 0 |
| The release | 50,000 | 15 | | 43 | 2% |
| All keys shed | 50,000 | 13 | 355 | 48 | 0 |
| The release | 50,000 | 49 | 2,329 | 36 | 0 |
| All keys shed | 50,000 | 9.4 | 239 | 36 | 0 |
| All keys shed | 100,000 | 67 | 2,329 | 37 | 0 |
| The release | 100,000 | 2,598 | | 29 | It had not caught up when it was stopped |
| All keys shed | 100,000, Zipf | 9.7 | 377 | 21 | 0 |
| Strips | 100,000 | 5.2 | 534 | 16 | 0 |
| Strips | 50,000 | 3.7 | 234 | 10 | 0 |
| The release | 50,000 | 4.3 | 75 | 11 | 0 |
| Strips | 100,000, Zipf | 7.7 | 713 | 20 | 0 |
| Strips | 100,000, ten epochs | 37 | | 21 | 21% |
| Strips | 100,000 | 11 | 905 | 23 | 0 |
| Strips, while a host took a quarter to a half of one machine | 100,000, ten epochs, twice | 429 to 1,533 | | 40 to 61 | 34 to 43% |
| The same | 50,000, ten epochs | 98 | 5,480 | 69 | 0, but 11% of the writes |
| The same | 100,000 | 80 | | 45 | 15% |
| Now | 100,000 | 18 | 961 | 24 | 0 |
| Now | 50,000, ten epochs | 4.4 | 266 | 13 | 0 |
| Now | 100,000, ten epochs | 12 | 896 | 25 | 0 |

Where nothing failed, this version acknowledged writes in 2.8 to 2.9 s at p99, but in 3.5 and 3.8 s in the last two runs at 100,000. At 50,000 a second the servers used
98 to 106 CPU-seconds, against the release's 115 to 128. Ten epochs take 2 GB on each node, and one takes 1.3 to 1.7.
Earlier builds had 208 to 545 ms at 100,000 a second, apart from three runs in which 0.6 to 16% of the reads failed.

**On one machine it gives out.** There `shardroot dev` had six cores for all its processes, and four clients had 24 others. They offered 100,000 reads a second.

| Three runs each | Reads served a second | Writes refused |
|---|--:|--:|
| The release | 64,000 to 65,000 | None |
| All keys shed, six runs | 69,000 to 76,000 | 19 to 34% |
| The same, Zipf | 73,000 to 90,000 | 19 to 32% |
| The same, ten epochs | 62,000 to 99,000 | 0 to 15% |
| Now | 74,000 to 89,000 | **11 to 35%** |

Only two of these runs worked off the backlog of their start, and one then had seconds with a p99 of 4 to 45 ms. So there are two stable states.
In a profile of the bad one, on a smaller machine, readers opened slots one at a time, for 15% of the cores against 6%. **We do not know why writes are refused**,
which is worse than the release. The pace that protects them [on one core](#a-flood-on-one-core) does not do so here.

## The roofline

Six cores have 60 us for each read. This is a profile of a busy virtual machine, with everything divided by its reads.

| | Before, us | Now | What is left |
|---|--:|--:|---|
| Two system calls | 17 | 14 | A socket's write, and its read |
| Waking goroutines | 3.7 | 3.4 | An event loop of our own might save 5 us of these two rows |
| The rest of HTTP | 14 | 3.5 | |
| The proof | 17.6 | 8.8 | Waits for memory: the page, its tree and the value |
| Readying each epoch's state | | 3.5 | All 2,860 pages change in every epoch |
| Writes | 13 | 8 | |

The columns are from different machines. On a quiet host a whole read took 15 us, and one node served 80,000 a second.

**Why 10 ms is missed.** The mean fits, but three things lie above it.

1. The echo alone has a p99 of 9 to 14 ms at 50,000 a second, and 16 to 25 at 100,000, on a good day.
2. The cores are about three quarters full, and the last two rows come all at once before each seal. Seconds with a seal mostly have a p99 of 50 to 350 ms, and the others 30 to 60.
   At 50,000 a second the others mostly have 11 to 20.
3. The first second or two are a twentieth of a run, and so they are its p99.

## Turning hot

Every page is asked for within 0.1 s, and each must be hashed and opened, and have its values read. In a profile of the first 0.7 s, that took over 40% of four full cores.
The heap also grows by 430 MB, and these machines stall 5 to 9 ms at the first touch of each huge page. At 50,000 a second the first second has
a p99 of 180 to 740 ms, against the release's 70 to 225. **So this regression remains**, though later seconds are about as good as the release's.

With three more machines, which become mirrors, no read failed in three runs at 50,000 reads and 20,000 writes a second. Before, 1.1% did, and 3.6% in the release.
The p99 was 243, 416 and 671 ms, and all seconds from the eighth on had at most 26.

## What changed

| Change | Why |
|---|---|
| A plain binary `GET /v1/key` or `POST /v1/keys` is answered from its bytes, without a `Request` | Building and routing one cost more than the proof. Anything unusual takes the long way, and a fuzz test compares the two |
| Tables of ready slots for each epoch, with no lock and no allocation | Traces showed hundreds of readers behind one lock whose holder the kernel had stopped, and 40 to 60 ms of helping the collector |
| A kept page is one block without pointers | The collector need not look into it |
| A hot shard's values are read in long runs | They were read one at a time |
| The primary closes its last batch early, and names it | Followers readied states that were never sealed, and readers then did the work |
| Only changed cells are hashed again | A page keeps most of them |
| A shard is hot on its mirror at any rate | A mirror with a small share of the reads readied nothing |

### Clients undid the division of keys

A client gives each holder a third of the keys, so that each readies a third of the pages. But when one queue was twice the next, it sent all of that holder's keys there.
A stall of 12 ms is enough, and a few hundred stray reads touch most pages. So every holder readied the whole shard, and stalled more.

A member's keys are now cut in 32 strips, and it sheds one more for each 50 ms that it lags. On four cores at 67,000 reads a second, in three turns, the p99 was
381 to 713 ms, against 573 to 2,006. At 75,000, one of two runs kept up, against none. We then corrected it twice. It shed only to a holder with a short queue, and on a slow network none is short.
And it counted only reads of the latest epoch, so over ten epochs one node stood half idle. The last rows of the first table have both corrections.
Without the second, ten epochs had 550 ms at 50,000 a second, and 0.5% failed at 100,000. Six runs on the four cores, while other work shared the clients' cores, told us nothing, and three of them failed.

## A flood on one core

Twelve one-core machines held a hot shard of 340,000 records with 1,000 writes a second, and other shards with 4,000. Then 200,000 or 300,000 reads a second were offered. One run each.

| | Before | Now, three runs |
|---|--:|--:|
| Reads served a second | 42,000, falling to 22,000 | About 60,000 |
| The hot shard's acknowledgements, p99 | 4 to 7 s, and refusals | 2.9 to 3.0 s; once **4.2 s** for the first 4 s |
| Other shards' writes a second | 650 to 1,000 | Nearly all, at up to **4.6 s**; 172 refused in one run |
| Reads are as before, after the flood | | In 8 to **12 s** |

The old pace watched only the hot shard's batches, and never acted once that shard had split. Now, while any shard's batch is late, hot readers keep only the cores that have no job,
and at least 2,000 reads a second on each. While mirrors copy, reads are halved once, where they fell to 250 a second. A dip in reads no longer costs a shard its mirrors.

After a power loss of the hot shard's primary, acknowledgements had a p99 of 3.8 s in one interval. Without a flood, at 16,000 to 24,000 reads a second, they had 2.4 to 2.8 s.
When the shard turned hot just after a restart, mirrors served after 3 to 8 s, and once 16. Reads failed until then, and acknowledgements took up to 6.6 s.
We did not run 50,000 a second on a hundred mirrors.

## Two faults, checked again

With one node of six paused for 80 ms in every 100, reads had a p99 of 11.4 to 12.4 ms in three runs, and 17 to 21 when batched. The release had 77 to 80.
A mirror that was cut off from its feeder for 36 s served every epoch, and was not copied again.

## Wrong guesses

- **Fewer threads for readers**, and eight times as many turns, did not help.
- **Opening a slot's whole family** for its first reader held up the others, and we took it out.
- **Hedging a hot shard's reads after 10 ms made things worse.** The next holder has that page cold and no time to spare. With it p99 was 811 and 1,580 ms, where the runs just before had 239 and 175.
- **We blamed the pace** for spikes in every other second. It had not acted at all. They come with the round of writes, and the release has them too.
- **We blamed the disk** for all of the slow start. Reading values in long runs removed only a part.
- **We expected strips to cure the one machine's overload.** They did not.
