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
