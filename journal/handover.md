# Handing a registry over

A backup could only be loaded into a new registry, with a new key for every reader and new credentials for every publisher. Now offline keys can bring it back under its own key.
[The manual](../docs/recovery.md) has the drill and the rules, and [research/handover](../research/handover/README.md) the model.

## The new log

The old cluster may have sealed epochs that the backup lacks, and may come back and seal more. So the new one must not use any number that the old one could. It starts at the next multiple of 2^40.

| The new log's tree | |
|---|---|
| A tree of its own, whose leaf 0 is epoch 2^40 | Every verifier, tile and proof would need an offset, and a reader would need a second kind of proof to link the two trees |
| The old tree padded with empty leaves, under the old origin | A witness that has cosigned a lost epoch could never cosign again, and would rightly report a fork |
| The old leaves up to the base, then empty ones, under a new origin | **Chosen.** Leaf E is still epoch E, and an ordinary consistency proof shows that the base has stayed. The empty subtrees are computed, and take no disk |

The hand-over is a succession, so every root, receipt and statement already had a place for it. Its encoding starts with an empty list of sealers, which released clients refuse before they use anything.

The recovery keys are not in the registry key, since existing registries must be able to appoint them. The sealers sign an appointment instead. A signature cannot be taken back, so it covers the successions so far, and a succession to the same sealers dismisses the keys.

## What the model found

It visits up to 525,561 worlds, and shows that each of eighteen flaws breaks a promise. Two of those were in the design.

- The bucket's record was named by the log that it begins. Two restores at once then took different numbers, and both started. It is now named by the log that it ends.
- A base could lie in a log of which the charter knew nothing.

## What the drill found

Code that subtracts one epoch from another had mostly been written for a first epoch of 0.

- An archive's expiry asked for the roots of lost epochs.
- A count of the window's interims underflowed.
- Restored shards seemed to have just split, and merged at once.
- A watch that audits history saw lost versions go, and would have called that tampering. It now requires that only lost ones go, and that each key is as its newest version says.

## What a review found

Someone who had written none of it tried it on real processes. The verifiers held. What failed was the trust in what surrounds them, which the model had taken for granted.

| It was possible that | Now |
|---|---|
| An older or missing charter brought a revoked publisher back, since nothing tied the charter to the base | Charters are renewed, a restore bounds their age, and it prints their epoch. A bucket can still hide the revocations of the last 90 epochs |
| A key that was read from a pipe signed twice for one log | Only ordinary files are taken |
| The loss of one object hid a whole root log | Any later charter shows the hand-over, and any sign of a log that cannot be followed stops the restore |
| A live cluster was declared lost, because its seeds were out of reach | The bucket must stay still for 34 beats, in which even an idle archive writes |
| An import counted lost writes as sealed, and a read with a lost least epoch passed | Both fail |
| An operator's change went to the old cluster | The shard map must be of the config's root log |

## Results

`scripts/drill.sh` ran once to its end with 10,043,753 records in 128 shards, under 4,000 writes a second. Three nodes, their sealers, the archive and SeaweedFS shared 20 cores of an AMD EPYC and one disk, and `init` had four of those cores.

| | Measured | Target |
|---|--:|--:|
| From the base's date to the kill | 1.2 s | 5 s |
| `init --from`, which waits 68 s for a still bucket while it works | 71 s | |
| From its start until every process was ready and a write was sealed | 178 s | 600 s |

That leaves out copying the folders to their machines. The registry then sealed 32,695 writes with no refusal and no wrong answer, and passed an audit.
An earlier run had killed the cluster before its archive had stored the opening key, through a fault of the script, and nothing could be restored. `init` now says that at once.

With 200,000 records and a folder for a bucket, three turns lost 1.0 to 1.3 s. In four runs of `TestTheDrill`, the last acknowledgement came 1.0 s after the base's date.
A run on four cores that could not carry its load, and whose archive was still making its first copy, lost 8.1 s.
That is the archive's lag, and no fault of the objects. With 30,000 writes a second offered to a registry, its archive and the load on four shared cores, two turns lost 2.4 and 5.0 s, and `archives` had said "2s behind" and "4s behind" a second before.
An archive spends about a third as much CPU on a write as three nodes do. One that gets less falls behind without bound, and the only cure would be to make writes wait for it. So the 5 s hold only while the archive keeps up, which the backup's age and its alert show.

`scripts/archive-cost.sh plain` ran three turns each of 3a833e14, which has no objects, and of this change. They ran side by side on six cores each, beside the drill.

| For each sealed write | 3a833e14 | Now |
|---|--:|--:|
| The share of the nodes' profiles that answers pulls | 2.8, 3.0 and 2.6% | 3.7, 4.9 and 2.6% |
| The nodes' CPU with an archive | 134, 137 and 205 µs | 154, 161 and 173 µs |
| The same without one | 132, 132 and 141 µs | 142, 141 and 164 µs |
| The archive's CPU | 111 to 144 µs | 169 to 183 µs |

The pulls' share rose by 0.9 points on average, against a target of 2, and [eleven earlier turns](buckets.md#results) showed no rise. The totals are too noisy to show 2% either way. [A finer measurement](buckets.md#what-the-nodes-pay) later found the target missed, and that was mended.

## Left out

- The new cluster proves no epoch before its first. The old archives' objects still have them.
- A shard that was silent holds the base back for all. Taking the other shards' later writes would give a state that nobody signed.
- A search by time refuses any time before the hand-over.
- No test has run against Amazon's S3, or restored onto separate machines.
