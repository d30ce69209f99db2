# A successor starts with its terms

**The problem.** A backup keeps only a shard's commitment. Once it leads the shard, it must also report the top terms with each attestation, and keep the opening terms for readers.
It made all of those from nothing, before its first attestation. In one traced failover the grant came at once, and the new primary then spent 1.8 s on 28 full shards, 40 to 110 ms for each.

| Option | Result |
|---|---|
| Every backup keeps terms | Three times its curve work, in every epoch, for an event that is rare. Not built |
| Attest first, with the report's terms alone, and make the rest later | It saves half, and the readers then wait for the other half. Not built |
| Take the report's terms from the sealers | They keep the P's but not the tag, and a notice would grow for every shard. Not built |
| **Go on from the copy that the last primary sent** | Chosen |

A primary already sends its backups the terms above the slots, for their readers. It now adds the report's terms, which are four points at the full size.
A replica that has to prepare a shard, and has no terms of its own, checks its copy of the state that it starts from, and moves that by deltas.

**The last primary may have lied.** The copy gets the check that its readers would give it, and its report gets the sealers' check, with one pairing for all the shards of a job.
A copy that fails costs a bisection, and that shard is then made from nothing as before. A copy that claims a shorter span than the shard has would leave out the very terms that the check rests on, so that is tested first.
The keys of the slots are not checked again, as they are when terms are made from nothing. A backup's readers have always relied on them without that, since each chunk is compared with the manifest as it is loaded.

`BenchmarkSuccessor` prepares and checks the first batch, of 25 writes, of a shard with 4,096 slots. Its keys are in memory.

| | For each shard |
|---|--:|
| From nothing | 29.2 ms |
| From the copy | 1.9 ms |

Most of what is left is two pairings, which the shards of a job share.

**What it does not cover.** After a power cut nobody has a copy, so each primary still makes its terms from nothing. Neither does a backup that has missed a copy, until the next whole one, which comes with every sixteenth seal.

## On real processes

Four one-core nodes shared three cores, with 64 shards of about 3,300 slots and 3,000 writes a second. These are the slowest writes of three kills and one freeze, in seconds.
The host was heavily loaded, and the faults' places in the beat were not controlled, so the table shows no gain from the terms alone.

| | Kills | Freeze |
|---|---|--:|
| The old schedule | 2.5, 2.4, 2.5 | 3.5 |
| [A seal each second](seal-schedule.md) | 2.3, 1.9, 2.9 | 2.7 |
| That, with a successor's terms | 2.0, 2.6, **5.4** | 2.4 |

In the run of 5.4 s, 23% of the writes were late, which is more than the killed node led for that long. The host then had several times more runnable threads than cores. We did not show that this was the cause.
