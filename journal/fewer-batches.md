# A node that is nearly full closes fewer batches

## The problem

The peak on six cores was to be 1.4 times that of the release, `3a833e14`, and we believed it to be 1.1 to 1.2 times. [It ended at about the same as the release's.](#against-the-release) We had believed that [the reads' tail](scheduler.md#what-stands-in-the-way-of-a-higher-peak) ended it.
We logged each late read and each collection on a quiet machine without AVX-512, in three runs with three clusters side by side. **The cores end it.** Reads had a p99 of 11 to 20 ms until the cores were about 95% busy, with one exception of 28 ms,
and the late ones did not follow the collections. A write cost 112 to 143 us there.

So the peak needs cheaper writes, and their profile is flat. But at the peak the acknowledgements' p99 was 2.0 s of the 3 that they may take. That second was the largest thing left to spend.

## Where a write's time goes

These are us for a sealed write, from `perf` with the kernel, on three busy cores of a Zen 5 machine. The plain shape had 128 or 256 shards. AVX-512 was turned off by `GODEBUG` in the second column.

| Part | With AVX-512, 32,000 a second | Without, 14,000 | Floor without | Falls with larger batches |
|---|--:|--:|--:|---|
| The primary's sums | 7.9 | 26.5 | 11 | Yes: they go by changed slots |
| The backups' sums | 1.9 | 6.1 | 2.4 | Yes |
| Making fixed-base tables | 1.9 | 3.4 | 1.7 | No |
| Checks of terms | 2.0 | 3.3 | 1 | Yes |
| Openings | 5.6 | 16.0 | 6.4 | Yes: more readers share a version |
| Applying | 9.2 | 9.5 | 2.7 | Yes: it goes by changed pages |
| The rest of reads | 13.2 | 14.9 | 4.4 | No |
| The loop, peers, signatures and the WAL | 12.1 | 11.1 | 3.5 | In part |
| Commits, compactions and hint files | 4.6 | 2.1 | 0.9 | In part |
| The scheduler, the collector and the rest | 4.0 | 6.8 | 0 | No |
| The sealers | 4.4 | 7.9 | 0 | In part |
| **A write** | **67** | **108** | **34** | |

The floors are from [curve-costs.md](curve-costs.md) and the counts before it. The kernels without lanes wait for memory in under a tenth of their time, so only fewer additions can help them.
At the peak a shard changes 29% of its slots in a second, and 46% in 1.8 s. That is 12% fewer for each write.

## What was built

A round that would keep the node's cores busy for over 65% of its gap leaves the last shards of its queue to the next round, and from 85% on it leaves 42% of them. They then go first.

- **A shard that is left costs its writes what a miss would,** but its batch is not computed twice. It is left only if its oldest write will still be answered within 2.75 s, allowing for the time that notices take. So no shard is left twice.
- It is a function of the load, with no state. At 70% of the peak a round takes about half of its gap, and nothing changes.
- Nothing is left while transactions wait.
- The window closes shards early only once three quarters of it are open, and not half.

Three clusters ran side by side on the quiet machine, three times, and changed cores each time. Each had six cores, 512 shards and 3.3 million records, and took 12 s at each rate.

| Offered a second | Every shard in every round | Leaving 40%, from 85 to 100% | **Leaving 42%, from 65 to 85%** |
|---|---|---|---|
| 50,000: runs within all limits | 2 of 3 | 3 | 3 |
| Acknowledgements' p99, s | 1.97, 1.97, 1.97 | 1.95, 2.90, 1.95 | 2.31, 2.24, 2.28 |
| 56,000 | 1 | 3 | 3 |
| | **3.68**, 2.03, **3.50** | 2.45, 2.57, 2.40 | 2.55, 2.55, 2.62 |
| 62,000 | None | 1 | 2 |
| | **Never, 3.20, 3.20** | 2.81, **3.64, 3.14** | **3.54**, 2.73, 2.62 |
| Us for a write at 62,000 | 155, 112, 115 | 109, 114, 117 | 116, 109, 105 |

**That is about one step of 12% on the peak,** or a little more. No answer was wrong. The last column also had a window of 65% of an epoch's work, in place of 55%.
In the model that let an overloaded node's writes wait 3.3 s, so we kept 55%, and added the bound on a write's age. The table was not measured again with those two.

With writes alone, in overload, two clusters ran at once on a core each. They sealed 27,100, 27,600 and 17,900 a second without the change, and 31,000, 31,900 and 17,800 with it.

**The price.** Between about 80% of the peak and the peak, the slowest writes take up to 0.7 s longer. They have less slack too: a shard that was left and then misses its seal breaks the limit.
In the model, with notices that take 0.3 s, an overloaded node answers within 3.4 s where it took 3.0.

Six nodes on three cores, which they used by about a third, lost one of their number, or had one stopped for 80 ms in every 100 (`scripts/beside.sh`). In three pairs of runs the slowest write took 2.0 to 2.1 s, with the change and without. Faults near the peak were not tried.

**A fault on the way.** From a notice until its epoch was readable, the writes that had just been sealed counted as unfinished. A round that began then saw a backlog of a whole second, and closed shards early. They are now counted out at once.

## Smaller changes

| Change | Its own gain |
|---|---|
| [Even top radices](curve-costs.md#even-radices) | 10 to 18% of an opening's field multiplications, by count. That is about 1% of a write, and we could not resolve it |
| A hint file waits for a tenth of the memory budget in log | They took 2.8 and 5 us a write in the profiles that met one, and come a third as often on the six-core nodes, by count. A start replays up to that much more |
| Sealers scrub a small key of large slices in up to an hour, where each read 2 MB a second | The five sealers of six full shards took 25 us a write against 33, in one pair at 2,800 a second |
| [A thin publisher sends one message in a round](many-publishers.md#one-message-in-a-round) | A crowd's signatures and streams take 21 us, and the release's 46 |

## Two suspicions

**The first round after a preload is dearer, but so is the release's.** Side by side, it took 94 us against 84 in the second round, and the release 102 against 88.
In another pair of our own rounds, compactions and a hint file of the preloaded rows took 3 us of the difference, and new fixed-base tables 1. On the quiet machine five first rounds of six kept the limits, at 45,000 and 52,000 a second.

**We blamed a crowd's late reads on its clients, which is [only a part of it](#against-the-release).** With 200 publishers in one process, a quarter of the reads between 40 and 120 ms after a seal took over 10 ms, and next to none at other times.
That is when the clients check their answers' proofs. A reader in a process of its own had a p99 of 6.6 ms beside the crowd's 24. On dense nodes p99 was 21 and 20 ms against the release's 17 and 15, with both loads on one core, and we did not find out why.

## Against the release

**Every target for the peak and for a write's CPU time was missed.** `scripts/compare.sh` ran both programs side by side, on a machine of 32 cores without AVX-512. No run was repeated or left out, and no answer was wrong.
The peak is of dd79440d. Its machine waited for its host for 31 to 79 CPU-seconds in each turn, where that of the table above waited for 2 at most. Each cell has us for a write, and the acknowledgements' p99 in seconds.

| Offered | The release, three turns | Now |
|--:|---|---|
| 42,000 | 113, 2.76; 121, 2.76; 117, 2.76 | 119, 1.93; 124, 2.17; 121, 1.91 |
| 46,200 | 137, 2.79; 136, 2.84; 130, 2.79 | 128, 2.35; 131, 2.45; 131, 2.45 |
| 50,820 | **126, 4.07**; 126, 2.81; 111, 2.76 | 114, 2.31; 121, 2.52; 119, 2.38 |
| 55,902 | Not run; **120, 3.23**; 116, 2.81 | **157, never; 138, never; 125, 3.17** |
| 61,492 | Not run; not run; **114, 3.47** | Not run |

So the peaks were 1.11, 1.01 and 0.92 times the release's. Fewer batches have won back what a seal each second cost, and no more. The earlier 1.1 to 1.2 was not borne out.
This version also fails harder just past its peak: it refused writes at 55,902 in two turns, where the release was only late.

| Rounds on one preload | Us for a write | Read p99, ms | Acknowledgements' p99, s |
|---|---|---|---|
| Crowd, the release | 246, 234, 210 | 15, 13, 11 | 2.79, 2.76, 2.81 |
| 027db29b, beside it | 202, 272, 208 | 8, **1,115**, 20 | 2.19, **3.08**, 2.52 |
| The same again | 207, 188, 190 | **98**, 8, 9 | 2.90, 2.17, 2.24 |
| With the release's clients, beside that | 221, 251, 198 | **134, 234**, 7 | 2.87, **3.02**, 2.11 |
| Dense, the release | 199, 195, 186 | 6, 6, 6 | 2.47, 2.38, 2.38 |
| 027db29b | 215, 223, 201 | **26, 460**, 7 | 1.80, **3.23**, 1.80 |
| One-core nodes with 25 writes a second for a shard, the release | 448, 417, 394 | 6, 6, 6 | 2.50, 2.38, 2.35 |
| fc1fff16 | 553, 431, 411 | 23, 20, **26** | 1.82, 1.82, 1.82 |

The crowd's rounds took 20 s, and the others 30 s. The machine of the last two rows waited for its host for 345 CPU-seconds in 389 s.

**This version has stalls that the release has not, and we did not find what starts them.** The cores were 48 to 70% busy in those rounds. On overloaded cores of our own, two things kept such a state alive.
Readers went to backups, which make leaves, so openings took 57 us a write where they take 16. Signatures took 38, probably because a busy node tells of no rest, and its crowd then sends each write alone again.

## Counted, and not built

Figures are us of the 108.

| Idea | Why not |
|---|---|
| The third replica applies its batches, but takes the commitment from the others | 3.4, less 0.8 for the messages. It would hide no slow attester |
| An opening's chain in affine coordinates, for all reads of a round | About 0.8. Its additions halve, but its doublings are dearer, and 25 inversions serve only about 19 rows |
| One chain for the P's of all levels | About 1, and nothing with lanes |
| No leaves: each reader sums its siblings from the fixed-base tables | 193 additions a write, where leaves and their chains take about 150 |
| Leaves that move only when they are read | 13% fewer products, but a bare family's U then needs a sum of its own |
| Tables with a tooth at every bit | 1.5, and twice the memory, whose first touch costs as much |
| Keys that are born with the weights' common factor | 1.7. Every stored and copied term would change |
| Fewer messages among the sealers | Each has 60 a second, and half are check-ins, on which failover rests. All five take a tenth of a core |
| A sealer visits its own address less often than each second | An eighth of a quiet sealer, but a copy of it would be found later |
| Less garbage | A replica allocates 3 KB a write, and no site has over 7% of it |
