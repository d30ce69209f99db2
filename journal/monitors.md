# Monitors and witnesses

## Proving that no change was left out

A node can prove each change that it reports. The hard part is the ones that it does not. Batches would list them, but
their hash chain is not under the root, so a monitor could not check it. A monitor therefore keeps the keys and value
hashes under its prefix, and finds changes by comparing proven states. The question was how little it can read.

1. **Skip unchanged shards**, with `CheckUnchanged`, and read each changed shard's keys whole. Under any steady load
   every shard changes in every epoch.
2. **Skip unchanged pages.** The root is linear in the slots. A node lists by how much each changed slot moved, and the
   verifier takes that from the difference of the roots, and checks that the rest opens to nothing. The proof is two
   top openings and about 34 bytes for each changed page, and takes one pairing check.

Both were run, the first by making the second treat a shard with any move as wholly changed. The prefix held a million
records in 16 shards and 11,749 pages. Each figure is the monitor's CPU for its first read and ten epochs of 2 s, from
one run on a shared machine at a load average of 150 to 250. The first read, with saving the state, took 5.6 s in a run
of its own, so the smallest figure is mostly that.

| Changes an epoch | Whole shards | Pages |
|--:|--:|--:|
| 95 | 35.6 s | 6.7 s |
| 1,670 | 72.2 s | 22.5 s |

We kept pages. What is left is about a millisecond for each change, which has two range proofs checked one at a time.
Checking them in batches is the next gain.

`CheckUnchanged` takes two proofs from separate replies. If the check fails, nothing says which node lied, or whether
the shard simply changed. A proof of changes carries both openings, so one that fails convicts its sender.

A monitor that was away for longer than the window could still skip idle shards, with a shard proof kept from before.
We left that out: it reads the prefix's keys again, which is about the size of its own state file, 65 MB and 3 s here.

An epoch's changes are printed only when all are proven. If half were printed and the epoch then left the window, the
net difference that follows could omit a key that had changed back, and a mirror would keep the wrong value.

## Diffs

That next gain was not enough. The first monitor fetched each changed page's keys, and then made a request for each run of changed
keys. A check of v0.1.0 counted 20,012 requests for 271 pages, and saw it fall out of the window behind an import. The target was 50,000
changes a second.

| Design | Against it |
|---|---|
| A proof of differences that needs no state | It must show where every changed page of a shard lies, under both roots. A phone that watches one package would pay for the whole shard's writes |
| Send bare changes, and check each page's new digest against its proven move | No openings at all. But the monitor does not know the old value of a slot that is new to it, and holds only part of the pages at its prefix's ends. Both need a second mechanism |
| Range proofs of the changed pages, with values only where they changed | All of a page's keys and hashes travel for one change: 67 bytes for each of its records |
| The same, less the records that the monitor holds | The node reads each page at two epochs |

Only the last was built. The monitor's records are just a dictionary that compresses an ordinary range proof, so there is no new
argument to make, and splits and the prefix's ends need no special case. Under a prefix of 4,300 records, 1,221 changes took 324 KB
in all, nearly all of it their own keys and values. The keys and hashes of that prefix are 288 KB, which the third design would have sent
in each of those epochs.

`RATE=60000 DURATION=24s scripts/readers.sh watch` makes 52,000 changes a second, spread over a million records that grow to two.
It ran three times in turns with v0.1.0, on an otherwise idle machine of 32 cores that also held the cluster.

| | v0.1.0 | Diffs |
|---|--:|--:|
| Epochs of changes printed, 3 s after the load | 3 of 13 | 13 of 13 |
| From a seal to its last change: median, and worst | 12 to 13 s, and 22 s | 0.74 to 0.77 s, and 1.2 s |
| The monitor's CPU for a change | 1,330 to 1,520 us | 53 to 55 us |

The cost now follows the changed pages. Replaying epochs in which most pages of a million records had changed, the library alone spent 26 us of CPU on a
change: 22% hashing pages, 19% on openings, 14% parsing, and much of the rest on memory. A prefix ten times as large has about one change in each
changed page, and will cost several times that. Keeping each page's leaves would halve the hashing, for 26 more bytes a record.

One mistake showed only on a real import. The node fetched each changed value with a call of its own, and each call read the value's whole
page from disk. Pages grow large while a shard waits to split, and one diff took up to 2 s. With a page's values fetched together,
the slowest took 0.1 s, and a monitor got through epochs of 190,000 and 225,000 new records in about a second each.

## TypeScript

It followed about 1,000 changes a second with one change in each page, and 2,400 under the load above, where a page has eight. Each changed page cost
3.5 ms: two hashes to the curve, two square roots, four terms of a sum, and a hash for every cell and node, each with a new hasher.

| Change | |
|---|---|
| **A held page needs no opening.** Its new digest must be its old one plus its proven move | The second design of the table above, with the diff as its other mechanism. A new slot still gets its opening checked |
| Bases of moved slots are kept, and points are decoded only when they are needed | |
| A record keeps its leaf while it keeps both neighbours | By count, a quarter of the cells are hashed |
| One hasher, whole inputs, and copies in place of `subarray`, which moves a small array off the heap | |
| 128 pages to a request | A shard takes two pairing checks an epoch, not three |

The first three and part of the fourth took it from 2,100 to 6,300 changes a second, and the rest to 8,300. We replayed five epochs of an eighth of that load (16 shards, 125,000 records), in turns:

| Changes a second, on two cores of a busy machine | First | Second | Third |
|---|--:|--:|--:|
| Before | 2,353 | 2,495 | 2,800 |
| Now | 8,522 | 8,334 | 8,086 |

**50,000 is out of one thread's reach.** It allows 20 us a change. The curve library alone takes 27% of today's 120 us: a term for each moved slot, a pairing check for
each shard, and the openings of pages that split. SHA-256's rounds take 9% more. That is a roofline of 23,000. The rest is objects for cells and their collection, which
a second, flat implementation of range proofs would avoid; we kept one verifier. A program that needs more can watch several prefixes in as many workers.
Go does not use the proven moves yet, since it keeps up without.

## Cosignatures come from a relay

Witnesses must not delay sealing, and clients need their cosignatures from somewhere. Only the last of these was built.

| Design | Against it |
|---|---|
| Sealers ask the witnesses, and pass cosignatures to nodes | Sealers would dial outside hosts. The list of witnesses would be replicated state, and each root would reach nodes twice |
| Each client asks the witnesses | A witness takes one checkpoint at a time for a log, and refuses older ones, so clients would race each other |
| A relay: a reader that asks the witnesses and serves what they say | One more process, and one more URL in the config |

The relay changes nothing in nodes or sealers, and anyone can run one with witnesses of their own choice.

A witness signs only checkpoints that it is offered, so an old epoch's own checkpoint may have no cosignature. A client
could link the two with a consistency proof, but its receipt would then show no witness offline. Giving the relay the
whole log, to prove inclusion afresh, turned out to be unnecessary. The path of the last leaf of one log, in a longer
log, is its old path inside the full subtree that it ends, followed by the consistency proof between the two. So the
client moves any header under the cosigned checkpoint by itself, and the result is an ordinary signed root.

Verifiers try only the first cosignature with a given key hash. A relay that passed on whatever a witness sent would
let one witness hide another's cosignature, so it keeps only the one that verifies under that witness's own key.

## Milestones

A milestone is the first checkpoint of each 10 s. Slow witnesses skip others, but every relay offers them these. While another relay has one of its witnesses, a request for one of several,
with a least size above 0, gets the newest milestone if one qualifies, so a client can find a checkpoint that both have.

## What a relay may answer

So that a client can find a checkpoint that two relays share, each offers its witnesses the first of every 10 s, and may answer with that in place of the newest.
