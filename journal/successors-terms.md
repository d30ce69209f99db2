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
