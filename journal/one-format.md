# Running only one format

## The problem

Release 3a833e14 ran formats 4 and 5 side by side, so that a registry could be [upgraded without a stop](rolling-upgrades.md). That took 67 tests of the format in 46 files,
and each was a second protocol that had to be right. Four fixes of wrong answers started only at `upgrade finalize`. [One security hole](bugs/retired-sealer-captures-first-folder.md) could not be closed at all while
format 4 ran, and two bugs existed only in a registry that was half upgraded. Format 6 changes what sealers sign and what replicas attest, so keeping format 5 beside it would have doubled those too.

## Options

Only the last was built, so the others are arguments and not measurements.

| Option | Verdict |
|---|---|
| Run formats 4, 5 and 6 | The hole stays open |
| Run 5 and 6, and convert 4 at a full stop | It closes the hole. But every replaced design would stay in the code, and new clients would need a way to work without a statement, which a liar could then plead |
| A command that converts a stopped folder | One more step on every machine. It cannot tell whether the other machines have stopped, so a mistake leaves a folder that neither release runs |
| Rewrite WALs and logs in the new format | A batch's hash is in the sealed chain, and an entry's is in the keepers' marks, so neither can change |
| **Run only 6, and convert in place once the peers show a full stop** | The evidence of a full stop already existed for formats 1 to 3 |

## The design

`release.Oldest` is 6, so a folder of format 4 or 5 waits as the earlier ones did. The conversion itself is one atomic write: `process.json` gets the new format, which shuts out earlier releases.
Only then is any data opened. Each file is read in whatever version it has, and is written in the new one when it is next written. So a kill at any point leaves files that today's program reads. Only a store of v0.1.0 is [rewritten](upgrade.md).

What was written under the old rules keeps them, since it may have been applied on one machine and not on another.

- A batch names its rules in its own bytes, so the old ways to split, merge and judge parts remain for batches that say so.
- The ledger keeps its tests of `Format`. The first entry that was *written* in format 6 raises that, just before it is applied (`ledger/format.go`).

The first idea for the ledger was an entry of its own, which a new leader would propose before any other. But a leader proposes grants ahead of its first entry, and every other proposer would have needed the same guard.
An entry's version byte already says which program wrote it, at the same place in every sealer's log. So nothing outside the ledger knows of earlier formats.

Messages of earlier formats are refused. A `Failure` is the exception, and is always written as in format 4. An operator who comes with an earlier program is thus told to use the new one. Before, that program could only say that the request might have taken effect.

## Someone who runs the rolling loop

The first machine hears sealers of the earlier release, and so leaves its folder alone. `ready` would have waited ten minutes before it said why, with a third of a small registry down.
It now fails after 15 s. It does not fail at once, because a command that restarts all machines in parallel passes through the same state. `roll.sh` reads the same mark from the pod's `/readyz`.

## What the stop costs

Three machines' processes shared four cores of a busy host, with 20,000 records in 8 shards and two-second epochs. These are the seconds from the start of `serve` until 3a833e14's `put` was confirmed, in alternating runs:

| Start | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 3a833e14 on its own folders | 3.2 | 3.2 | 3.0 |
| Format 6 on the same folders | 6.4 | 6.3 | 6.8 |

The difference is the three seconds for which a sealer listens for earlier releases. Reads came back after 0.9 to 2.7 s, and after 4.6 to 5.7 s.

Dense nodes were measured later, at a sixth of the full size: three nodes of one core and 610 MiB, each with 5.8 million records in 16 full shards and 2.1 GB of disk. They shared four cores of a busy host with three sealers.
Each stop followed 12 s of 5,000 writes a second, and took 0.2 s. These are the seconds from the start until 3a833e14's client had been served at 32 keys that cover all shards.

| Start | Writes sealed | Keys proved | `ready` |
|---|--:|--:|--:|
| 3a833e14, three runs | 5.7, 5.3, 5.2 | 5.2, 4.7, 4.8 | 13.2, 12.8, 13.0 |
| **The upgrade, one run** | **7.9** | **8.0** | **17.6** |
| Format 6 again, two runs | 3.6, 3.4 | 4.0, 3.9 | 12.3, 11.9 |

So the conversion costs about four seconds there too. It rewrites no data, so that should not grow with the records. The check of the data does, as at any restart.

## What stays

The greetings, `upgrade status`, `upgrade finalize` and `release.InUse` stay, since a later format may be cheap to run beside this one. `TestARollingUpgradeAndARollbackUnderLoad` keeps them working, with a made-up format 7.

## Tests

| Test | What it has |
|---|---|
| `TestTheClusterGoesOn` | Stored folders of all five formats, with splits, merges, pins and a history. Those of format 5 end in writes and a transaction that no root has |
| `TestAPowerCutAndKillsInTheUpgradeLoseNothing` | The real bcc03b26 and 3a833e14, with an archive and a replaced sealer. Every process is killed under load, and again at four points of the upgrade. The earlier release's `record` runs throughout, and its history is checked |
| `TestTheLastReleaseConvertsThroughAPowerCutAtEveryStep` | The stored folders of 3a833e14, in the simulation. All lose power, and what they had not synced, before each change to a disk in turn |
| `TestExportRestores` | The exports of all five formats are restored into a new registry, histories included |
| `TestAMachineThatIsUpgradedAloneCanGoBack` | One machine's folder is compared byte for byte, and the earlier release then runs it |
| `TestReleasedClientsWorkWithTodaysRegistry` | The command line of each of the five releases |

The kills of real processes are `kill -9`, which loses nothing that was written and not synced. The simulated power cuts have no archive. `TestVolumesOfAnEarlierReleaseGetTheirObjectsHoweverOftenThatIsInterrupted` has that conversion.
