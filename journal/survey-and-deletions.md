# The survey, and deletions

`archives` showed a healthy backup that could not be recovered in about ten ways, and three sequences of ordinary events made archives delete the last whole one.
Six pieces of code each had their own idea of "whole":

| Who | What it went by | What it missed |
|---|---|---|
| An archive's report | Its memory of what it had put | Other ranges, the charter, the key, the roots, and a bucket that had been emptied |
| The sweep of its own runs | The same memory | [Another range that was stuck](bugs/purge-deletes-the-last-whole-backup.md), and a second copy of itself |
| The sweep of removed archives | The others' reports | Which keys the run had |
| The deletion itself | A listing of its own | [That the decision had rested on another](bugs/empty-listing-deletes-the-backup.md) |
| `verify-export` | The segments of every run | The roots, and [whose keys a lost object had](bugs/other-range-hides-a-lost-object.md) |
| `init --from` | The same, and then checks of its own | [Idle epochs that had never been sent](bugs/quiet-range-shortens-a-recovery.md) |

Now `objects.Survey` says what a place can bring back, and all six ask it. [The formats](../docs/formats.md#what-a-place-can-bring-back) give its definition.

## What the survey goes by

| Option | Verdict |
|---|---|
| The archives' reports, joined by the sealers | They are memory, and say nothing of which bucket is meant. A recovery has no sealers, so it would need a second definition |
| A manifest that each archive keeps up to date | It needs a new format, and a lock or a conditional put that not every server has. It is also memory: it would outlast the objects that it names |
| Replaying the objects | It is the only proof, and takes as long as a recovery. `verify-export` does it |
| **The objects' names** | Chosen. They need no new format, so the buckets of earlier releases are surveyed as they are. They show no damage, which the scrub finds within a week |

Names tell the truth only if each object is stored after all that it needs. That took three changes: [no epoch waits](bugs/quiet-range-shortens-a-recovery.md),
[a segment follows its parts](bugs/parts-stay-in-the-old-bucket.md), and [segments go in order](bugs/crash-leaves-a-hole-in-the-bucket.md).

## Its cost

Thirty days at 200,000 writes a second come to about 32 million objects, by estimate. Nearly all are parts, and the survey lists none. Each range has at most 1.3 million segments.

`TestASurveyOfAMonthListsOnlyTheNewestRuns` makes up such a month, for two ranges of 100 runs each. These are its pages of segments' names:

| Method | Pages |
|---|---|
| List every run, as a recovery did (counted, not run) | 2,600, and about 30,000 more for the parts |
| List the latest run of each archive, and ask each other run only for names near the newest epoch | 224 |
| Go on from the last whole epoch, as each report does | 2 |

A report also lists the archives, the roots' last block, and each archive's runs and charters, and asks for the first segment of its own run. So with N archives it makes 3N + 3 requests, and all of them together make N times that.
At one report in 8 s that is 65,000 requests a day for one archive, and 3.6 million for ten. Sharing one archive's survey would make that linear, but then a report would again repeat what another process remembers.

The first idea was to list only each archive's latest run. An earlier run can go on for longer, as when a second copy of an archive has begun a volume and was then stopped. Hence the question to each other run.

A listing is no snapshot. If small segments are joined between two of its pages, it shows a hole. So a hole counts only once a second listing from just before it agrees.

## Deletions

| Option | Verdict |
|---|---|
| Delete a run if a whole backup is left without it | Two copies of one archive each see the other's run, and both delete |
| Take a lock in the bucket | Not every server has conditional puts, and a lock that expires needs clocks |
| **Delete only in favour of later runs, in one order that all share** | Chosen. The latest run that has some keys can never go, whoever asks and however the requests interleave |

The same order decides for the epochs that are due. So a run that only an *earlier* run makes needless stays until it expires. That costs room, and never blocks a purge, since a purge's copy begins later.

A cached survey comes first, since a run may be needed for days. Only if that agrees is everything listed anew, the first segment of each replacing run read, and the run itself listed twice.
Each deletion thus lists the later runs again. Their length falls as their number rises, so a purge of everything costs about one listing of the whole bucket for each range.

In a folder nobody else writes, so a run that gives no whole epoch needs no replacement there. Otherwise each first copy that a full disk cut short would keep its room.

## The seeded test

`TestWhatIsReportedAsBackedUpCanBeRecoveredWhole` was to recover from a copy of the bucket after every report and deletion. A seed has hundreds of those.
So a model of the names, which shares no code with the survey, looks at each. A real recovery judges each copy that the model doubts, a sample of the others, and the last one through a faulty connection. A seed takes about 7 s of processor time.

These seeds were run, on a machine whose load was between 70 and 600:

| Test | Seeds | Failures | What they were |
|---|---|---|---|
| The first version | 643 | 14 | [A slowly emptied bucket](bugs/slowly-emptied-bucket-stays-unmended.md) (2), [an old disk](bugs/old-disk-misses-a-purge.md) (4), [a removed archive's due epochs](bugs/purge-deletes-a-removed-archives-due-epochs.md) (1), [a hidden first upload](bugs/other-archives-hide-a-first-upload.md) (2), and five that ran out of time |
| Today's | 1,600 | 3 | [A broken run](bugs/broken-run-hides-behind-another.md), [a copy that never ended](bugs/copy-of-expired-epochs-never-ends.md), and [a neighbour's gap](bugs/neighbours-gap-keeps-purged-values.md) |

In none of the 1,600 was a reported backup unrecoverable: the three failed to catch up, or to purge. Fixes came in between them, so no 2,000 seeds have yet passed on one commit.

Its first version gave the bucket's client 0.2 s before it took a request for lost, and left a retention of eight epochs in force to the end. At a load of 160 on 32 cores, 5 of 400 seeds then did not catch up within a minute, while deletions were still going on.
The wait is now three minutes. Three other changes made the test weaker, and [were narrowed](audit-of-the-tests.md#the-seeded-test-of-backups). So one seed in three gives the client a second, and one in two raises the retention again. An archive may be eight epochs behind the reported end without a trouble only if others have runs of its keys.

Each of these bugs was put back by itself. The seed is the first that failed, of 100 to 139 or, for the charter, to 159. Seeds do not fix the order of goroutines, so another run may name another.

| The bug that was put back | Seed | How it failed |
|---|---|---|
| An empty reply passes for a listing | 139 | The recovery lacked roots |
| A cut read is not resumed | 132 | The recovery failed to read the key |
| An unreadable object is never called that | 133 | The backup did not catch up |
| A report looks only at the archive's own keys | 139 | The base was before the reported epoch |
| An emptied bucket is not filled again | 136 | The backup did not catch up |
| A stale charter passes | 158 | Epoch 157 had a charter of epoch 66 |
| The key need not be complete | 139 | It lacked 7 files |
| The roots need not be there | 139 | A deletion took the only copy of some |
| A recovery takes roots from only one run | 122 | It lacked one |
| A first upload passes as finished | 126 | No trouble was reported, and the past was not there |
| Idle epochs wait | 120 | The same |
| A segment goes without its parts | 120 | The recovery found no part |
| A run needs no replacement | 115 | No recovery was possible after a deletion |
| A deletion ignores the other ranges | 107 | The same |
| Any other run may replace one, by a cached survey | 136 | A deletion lowered the base |
| A deletion ignores the due epochs | 136 | They were gone |
| An empty listing passes, and the deletion does not judge its own | 110 | The base was before the reported epoch |
| A removed archive's runs stay | 127 | A purged value stayed |

The seeds draw no full disk, no slow put, no reader beside a running archive, and no recovery that is killed. Those bugs have tests of their own, as has the lost object that another range hid.

## Doubts

- A lost or damaged part of any epoch but a run's first is seen only by the scrub, or by a second listing in the same process. A deletion that comes before that can take the last sound backup.
- Only the archive that finds damage leaves that object out of its surveys. The others report it as whole until it has been stored again.
- A run with a hole, or with a shard lacking, is listed from there on for each report. That grows by two pages an hour while nobody mends it.
- A successor's shards are looked at only at two epochs. If one was split and merged again in between, a removed run may go with past epochs of its neighbour's keys that the neighbour lacks.
- If only some keys are still wanted, a removed archive's run expires even though it was the last backup of the others.
