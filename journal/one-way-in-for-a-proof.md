# One way in for a proof

**The problem.** A read had three entrances in `node/api`: the ordinary handlers, the short way without `net/http`, and the rounds that gather many connections' keys.
They shared some helpers, but each put the steps together for itself. An archive had a second prover for keys, ranges, diffs, changes and listings of pages.

The copies had drifted. A binary read at a named epoch of a named registry, sent with `forward=1` to a node that lacked the key, was cached for five minutes if it came the long way, and for one second
if it came the short way. A new case in `TestTheShortcutRepliesAsTheLongWayDoes` failed for that. It is the one change of behaviour: both now say five minutes.

## The API

| Option | Result |
|---|---|
| Send every read through `net/http`'s types | Not built. The long way takes twice the time and 13 allocations, and a hot read must make none |
| Make every read a round of one | Not built. A round may not wait, keep a key or hold any of the allowance for large replies, and an archive has no rounds |
| **Steps that leave their results in the exchange** | Chosen |

`read.go` has each step once: the choice of the epoch, the three kinds of proof, the head, and the cache policy. A transport calls them, and writes the reply. A short request that is refused, or whose reply is long,
hands its exchange to the long way, so one function refuses. A round still calls the node's batched prover itself, since that is its purpose, and it shares the choice of the epoch with `Await`.

## The prover

`node/proving` decides which pages and records go into an answer. A `Source` gives it pages, values and openings. Finding the cut, waiting for a turn and wording a refusal stay with the node and the archive, which do those quite differently.

**A wrong guess.** The two provers looked like one algorithm written twice. They are two, and they end large answers at different records.

- A node knows its records' mean size. It takes the pages that will probably fit, and reads all their values with one wait for the disk. Damage fails the read, so that the replica is repaired.
- An archive does not know the size, and loading a page reads its values. So it goes page by page. Damage after the first record only ends the answer, since another archive may have the rest.

Either way alone would have changed replies, and made one side slower. So one walk has both, and `Shard.Sized` chooses.

**What is still written twice.** A node proves single keys by its own code, which loads one cell and not a page, and shares its waits and its curve work among shards.
That stays as the fast twin of `Shard.Keys`, and `TestAnArchiveAnswersAsANodeDoes` compares their bytes.

## Checks

A throwaway test fixed the opening key's secrets, and hashed 6,000 answers and refusal codes of a node and an archive: keys, ranges, diffs, changes and pages, through a split, with values of up to 10, 3,000, 60,000 and 400,000 bytes.
All eight hashes were the same before and after. With the largest values, the archive and the node differed from each other in 23 of 150 sets of questions, before and after alike.

`BenchmarkHotRead` was run 30 times in turns, on one core of a machine that was busy with other work. Its times fall into two groups by what the core's sibling is doing, so the least says most.

| Microseconds | Before: least, median, most | After | Allocations |
|---|---|---|---|
| A key, the short way | 1.93, 2.98, 3.59 | 1.90, 2.75, 3.80 | 2, 2 |
| A round of one key | 1.61, 2.42, 2.99 | 1.60, 2.22, 3.02 | 0, 0 |
| A round of 16 | 19.7, 26.7, 31.6 | 19.6, 23.4, 29.3 | 0, 0 |
| A key, the long way | 3.61, 4.82, 6.84 | 3.74, 5.03, 7.07 | 13, 13 |
| A range of two records | 3.94, 6.15, 7.78 | 4.93, 6.13, 7.10 | 12, 11 |

In an earlier set of 20, the range's least was 3.92 and 4.07, and its median 4.63 and 5.28. So a tiny range may be a few percent slower, for a second pool and the calls through the interface.
On a full shard, in three turns, a range of 100 took 351, 299 and 297 µs before, and 275, 269 and 339 after, with 30 allocations each. A cold key took 115 to 121 µs, and then 112 to 130.
