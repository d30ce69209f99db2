# The node as a pipeline, with one window

## The problem

The release's `Node` had 140 methods, and its `shard` 13 flags. A write met seven conditions for `overloaded`, and an overloaded
node refused writes that it had already read and checked. Acknowledgements took 2.7 to 2.8 s at any load above a trickle.

## The structure

Each stage now owns its queue and its jobs, and hands shards on through an agenda: the allowance, the rounds, the log, the computer
and the committer. Read control, the scrubber and the builder of bases are types too, and the builder cannot reach the loop's
state. Six flags became two states, a shard's life and its chore.

| | The release | After this work | With the signatures, failover and full-disk work of the same round |
|---|--:|--:|--:|
| Methods of `Node` | 140 | 125 | 134 |
| Numeric constants in `node` and `pace` | 86 | 75 | 106 |
| Of those, for admitting and timing writes | 34 | 23 | 33 |
| Conditions for `overloaded` | 7 | 5 | 5 |

**So the node is easier to follow, but it does not have far fewer constants.** The middle column was counted before the scrub's pace
and the window's ceiling, and with the first signature checks. The five conditions are now guards that a sender who keeps to the window
meets only when a disk or a shard has stalled.

## When the main round comes

This section and the next describe the first design. [flow-control.md](flow-control.md) has what replaced it, and why.

The release closed its batches 0.68 s before the seal, whatever the work. Now the lead follows the work, from 0.3 s, and up to three
early rounds take what does not fit. A miss lengthens it for a while. Four nodes on five cores, in turns:

| | Share of the cores | Acknowledgement p99 | Median |
|---|--:|--:|--:|
| The release, three runs | 43 to 49% | 2.70 s | 1.69 to 1.71 s |
| Now | 40 to 48% | **2.42 s** | 1.42 to 1.43 s |

That takes about a fifth more batches. With the long lead forced, three runs in turns cost 128, 136 and 133 us a write against 120,
143 and 131, so the price is within the noise. A nearly idle node lost its late round, and answers 0.16 s later for half the batches.

Across three machines of 8 cores, at 80,000 writes a second and 43% of the cores, just after a preload that had missed seals, p99 was 2.81 s
in the one run. **So 2.5 s is shown only on one machine.**

What went wrong on the way:

- **A node that gained a shard took the longest lead for two epochs.** Moves are frequent enough that this set the p99, at 2.7 s.
- **Cost was measured only after the main round.** Senders who wait for the window refill it just after a seal, so all their work
  is early, nothing was measured, and the model missed seals. It is now measured over the epoch.
- **Appends took 4 s.** All of an epoch's writes made one batch, which is sent and checked serially, and a primary times only its own
  computing. Before the main round a batch now closes at 1 MiB. On one crowded core that took p99 from 4.3 to 3.2 s, in one run each. On
  two, at 16,000 a second, it was 2.5 s, against 2.4 and 3.1 without. That is thin evidence.
- **A sudden load after a restart misses a seal or two**, on cold terms and pages. Its first epoch is now spread as far as it can be, which
  cures it in the model. In real clusters it did not clearly help.

## The window

The window is what the node computes in 90% of an epoch, by the clock. In a model with senders who always have more, it gives 90% of
capacity at two speeds, and no write misses a seal. Holding it to the next seal costs no latency: a write that waits for room after
the main round would have waited for the next epoch anyway.

**We forgot the network.** A sorted preload is cheap to compute, so on three machines of 8 cores a slow one opened its window to 290,000
writes. Its queues to its peers overflowed and dropped batches, which set off repairs and failovers. So the window now also behaves as
TCP's does: at most twice what was last used, and 70% of that after a quarter of it was late.

| Preload of 7 million records | Messages dropped | Repairs | Result |
|---|--:|--:|---|
| By computing alone, two attempts together | 6,377 | 4,340 | Failed twice |
| With the ceiling | 122 | 239 | Done in 44 s |
| With its floor too | 131 | 229 | Done in 42 s |

The later runs also had a fix to the recall of request ids, and started later. Some messages are still dropped. The first ceiling had no floor, and after one early miss a
one-core node sealed 4,100 of 14,000 writes a second. It now never holds the window under 16 MiB, which a peer's queue can take.

Offered 150,000 writes a second with their reads, four cores sealed 21,600 to 50,700 a second in four runs, where 24,000 met the limit on
acknowledgements and 28,000 did not. The release sealed 31,000 to 52,000. Each run that followed at once was within the limits. The machines'
speed varied twofold, but **in three of four turns the release sealed 1.6 to 2.1 times as much.** That did not recur in the runs below.

### A second look at overload

Two machines of 8 cores each ran three nodes and three sealers on four cores, with 128 shards and 300,000 records, and the same load on the other four.

**The report's total flatters a long backlog.** It divides all that was sealed by the length of the load, including what was sealed afterwards. The
release worked on for 10 to 16 s, and this design for 2 to 4. Thousands of writes decided a second, on each machine:

| | By the total | From the 4th second to the load's end | Reads served in that time |
|---|--:|--:|--:|
| 24 s, the release | 49, 52 | 30, 32 | 12, 11 |
| 24 s, now | 58, 57 | **49, 49** | 14, 11 |
| 12 s, the release | 83, 62 | 44, 30 | |
| 12 s, now | 69, 64 | **50, 57** | |
| 24 s after a restart, 2,000 reads a second, the release | 75 | 53 | 2 |
| The same, now | 59 | 55 | 2 |

So compare overloads by `--interval`, never by the total. We had guessed that the release refuses more reads, but it served as many.
The total accounts for a factor of 1.3 to 1.8 between the two, which may be most of the earlier gap. We did not have those runs' intervals to check.
With few reads and no restart the release decided 70 and 63, for which we have no like runs, so it may still be ahead there.

Two real losses remain, and **90% of the peak is not shown.**

- **Epochs alternate between full and empty.** One run decided 93, 2, 77, 8, 94, 0 and 98 thousand a second. A whole window arrives after a seal,
  and must be read, checked and sent before it is computed. Nearly every shard's batch then misses the next seal, and keeps its credit, so almost
  nothing is taken for an epoch. The model in the tests has no such steps. Backing off cannot help, since these windows were at about their floor of 16 MiB.
- **Reads are not paced.** They took 41 to 48% of a node's CPU, and computing 20 to 24%. `pace.Flood` needs 4,000 reads a second for each core that the node
  believes it has. Here three nodes counted two each, on four, and each served about 4,500 in all.

Two cures were tried, after restarts, in thousands of writes decided a second during the load. Neither was kept.

| | As it is | Changed |
|---|--:|--:|
| Widen the window by the writes that missed their seal, five pairs | 38, 49, 56, 37, 37 | 62, 57, **36**, 57, 37 |
| The same with 2,000 reads a second | 55 | 74 |
| Pace reads from 1,000 a second for each core | 38 | 52, with half the reads |
| Both | 38 | 66, with half the reads |

Widening won three pairs and lost one, which is too little to accept the slower acknowledgements that [write-stream.md](write-stream.md) found. It could also
double what waits for a peer. The lower threshold had one run, and would cut honest reads beside an import.

**The dropped messages have a likely cause, which we read in the code and did not test.** A peer's queue holds at most 32 MiB, and with three nodes every batch goes to
both peers. The window of an 8-core node may grow to 256 MiB, and backs off only after writes are late, not when a queue fills. The cure to try is
to take no writes while a live peer's queue is over half full.

## The CPU of a write, and the cores that can be used

Four nodes and three sealers on five cores, 256 shards, in sealed writes for each CPU-second. The runs last 30 to 46 s after a restart, which
spares the release most of its compactions. They have the page store, signatures and the new reads as they stood that hour.

| | The release | Now | Ratio |
|---|--:|--:|--:|
| In turns | 5,924, 5,027, 5,662 | 6,175, 5,266, 5,465 | 0.97 to 1.05 |
| Side by side | 5,337, 5,545, 4,783 | 5,930, 5,891, 5,182 | 1.06 to 1.11 |
| Without AVX-512, in turns | 3,191, 3,260, 3,695 | 3,559, 3,987, 3,998 | 1.08 to 1.22 |

**The targets of 2 and 1.5 are missed.** In one profile, of 124 us a write:

| Part | us | What bounds it |
|---|--:|---|
| A quarter of a read | 42 | |
| Moving commitments | 27 | 10 at the multiplier's rate (combs.md) |
| Applying batches, and storing them | 14 | |
| The loop | 8 | Nothing in it is over 2 |
| Signatures and the batches' hashes | 6 | |
| The scheduler | 8 | fixed-costs.md |

Allocation is 8 us, spread over all of these, and no one place has a twentieth of it.

On one machine the node reaches 80 to 92% of its cores when the limits break. Across machines it reached 62%, and that machine was
then 85% busy: the test network's tunnel took 15%, and the host withheld from 2 to 16%.
