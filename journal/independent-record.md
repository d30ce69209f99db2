# The independent record, with a bucket and a hand-over

A model that wrote none of the product compared the manual with what [the recorder](../research/record/README.md) checks, extended that, and tried the latest changes on real processes.
**No run lost a write, showed half a transaction, or gave an epoch two roots.** One run broke a limit on time, and a trial by hand got a false absence from a damaged archive. Both are fixed.

## The promises

Each check now quotes its promise, and a run fails if the manual no longer has those words. That caught the next two changes of wording at once, of which one promised less.

The manual's rewrite was compared with the pages before it, for writes, reads, faults, archives, buckets, recovery, monitors and upgrades. It had dropped three things, which are back:
that a write takes up to 3 s, that four nodes need no operator after a restart, and the limit of reads without sealers. The README's list of limits is shorter, and the rest of them stand on their own pages.

| New in the record | How it is judged |
|---|---|
| Every disk is lost under load, and the registry is recovered under its key | The record is divided in two. The new log's first epoch counts as further proofs of the base, and its later ones may show only writes with ids of that log |
| Clients learn of the loss | Each client and watch that had seen a lost epoch must say so. Lost receipts must be marked, lost epochs refused, and the base no older than the backup was said to be |
| A real S3 server is silent, refuses, or forgets what it was given | The objects must still give the roots, and the recovery comes from them |
| Pins come back from an archive | A node must prove each shard at each pin. The record used to accept the archive's proof |
| Slow disks on most nodes, and a starved node, beside other faults | By all the checks of safety. Some transactions must land |

The record does not check the 20 s in which a shard without a quorum refuses, an old cluster that comes back, purges, upgrades, or any client but Go's and plain HTTP.

## The runs

Five nodes, three sealers and two archives shared four cores of a busy machine, at times with a second run. A full run has 36 to 63 faults, about 15,000 sealed writes, 1,100 sealed transactions and 35,000 reads.

| Code | Seeds | Result |
|---|---|---|
| 8f506a1b, with no hand-over | 41 | Passed. This seed had failed before |
| c9ce87ec | 45 | **Failed.** Two small calls of `GetMany` took 15 s: [a bug, since fixed](bugs/many-keys-outlast-the-read-timeout.md) |
| f1cde44e | 41, 45, and 46 with a bucket | No violation |
| 5369df44 | 41, and 47 with a bucket | No violation |
| 5369df44 | 48 | One violation, which was the recorder's own. See below |
| Builds that stage every cut and check no unit ahead. The last also sheds transactions early | 43 at a7ff6aba; 49 and 50 at 5369df44 | No violation, with 30 to 40 transactions a second |

In these runs' hand-overs 3 to 9 epochs were lost on purpose, with 136 to 408 sealed writes, and every client was told. The slowest write took 3.5 s with no fault, and 5.0 s beside one.
With fsyncs of 0.3 to 1.3 s, only 7 to 10% of the transactions that began then were decided before the disks were sound again. They contend for keys, and about half are decided over a whole run.
In three rounds of eleven no cache answered for the hot shard within ten seconds. That was not traced.

## Faults of the recorder

| It | Now |
|---|---|
| Began a later watch from no records, and so reported thousands of lost writes in its first hand-over | It lists them first |
| Lost no epoch in one hand-over, so three doctored records had nothing to spoil | The archives are paused before each |
| Spoiled no file of a young store in the round for damage | It then spoils the write-ahead log too |
| Checked only the values of the keys that repeat values, which hid four doctored records in one run | It checks their epochs too, and notices all 55 in that record |
| Took the refusal of a read as of a lost epoch for a failed read, with the seed 48. A short run then showed the same for a history since one | That refusal is promised. It must name an epoch that is lost |

## By hand

227,001 names of npm packages, with their versions and summaries, were imported in 2.8 s. A proven listing had exactly those, a receipt verified, and a full audit passed.

The same registry then took 84 MB in large values, which split its shards while its archive pulled them. One value was spoiled in both the archive's index and its object.
The archive then [said that a record was absent](bugs/damaged-index-misplaces-a-key.md), with a proof that did not verify. No test had lost a split from an index.

A purge followed, with a kill of the archive in its midst. The purged value left the disk 16 minutes later, and the undamaged shards stayed provable. Ten of those minutes are the archive's rest before it tries again what it has passed over.

## A last run, which failed

A second reader judged the recorder's handling of lost epochs to be as strict as before. Seed 48 was then run in full on `90450c91`, on four cores beside the test suite, and **it had one violation.**
A write of one attempt, sent during the round in which a shard loses all its disks, ended as `unknown` after 96.3 s. The manual allows 54 s for the attempts and 42 s for the proof, which is 96.
No answer was wrong. We did not find the cause or run the seed again, and the check is unchanged. It has no bug file yet, since no test shows it.
