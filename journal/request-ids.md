# Request ids that a backup can rely on

A signature does not stop a primary from applying a write again, for example an old value over a newer one. In v0.1.0 only the
primary looked ids up, replicas' tables reached back to different epochs, and a table was refilled on one peer's word.

## What is bound, and where

| Option | Why not |
|---|---|
| Take ids only when two peers agree | With one liar among two peers, a repaired replica gets none |
| Put the ids in the batch's chain hash | It binds neither outcomes nor epochs, so a peer could make an honest primary acknowledge a write that had failed its condition |
| The XOR of the cuts' hashes, which can be undone a cut at a time | Linear algebra forges it |
| **Members attest a hash of the cut's ids and outcomes, and the sealers chain those** | Chosen: 32 bytes for each shard and cut |

Each link also holds the epoch of the cut before, so a run of cuts proves from when it is complete. Both halves of a split inherit the chain.
An id is now the start of the write's digest. The old one mixed the nonce with a CRC, and whoever had seen a write could have made another with its id.
Ids of v0.1.0 are therefore dropped at the upgrade.

A backup whose table does not reach back to a write neither attests nor accuses. The primary's does, or it would have refused the write, so the backup can always get the rest.

## Memory

Two minutes of ids were 255 MB on a node with a budget of 1.3 GiB, at 110,000 writes a second, and the largest thing in its heap.
Nearly every write comes within three epochs of its id, and each cut's ids are already on disk as a note in the store.

| Option | Why not |
|---|---|
| A shorter life for ids | v0.1.0 promises two minutes for a retry |
| Four bytes of each old id in memory | Every hit needs the disk anyway, for the outcome |
| **Six epochs in memory, and the rest recalled when a write needs them** | Chosen. By arithmetic that is a tenth; the heap was not measured again here |

A recall is checked against the chain like a peer's ids. So it may try any notes, such as those of the shard that it was split from, and a
missing or unwritten note can only leave the table short. The write waits up to 1.5 s for the store and then a peer. At first it then got `id_too_old`, and a preload
during a failover ended with such a write. We did not reproduce that run, but a peer sent one large cut each quarter of a second, so 1.5 s could not be enough. The next cut is now
asked for at once, and the write is refused as `recovering` until a recall has brought nothing for 10 s. A stream of
writes with old ids brings the whole two minutes back, and no more.

## Ids that outlive their replicas

One preload ended with `id_too_old` inside its two minutes, amid a restart of everything every 10 s. We had guessed that ids from a peer were
not stored. That was one of three causes, and the simulation shows each on the old code (`TestOldIDsOutliveTheirReplicas`, `TestAnIDIsNotTooOld...`):

| Cause | Change |
|---|---|
| A repair skipped the notes of the cuts that it passed. Three wipes or moves in two minutes left no copy | The repair fetches them, and stores them in its own step. It goes back 8 MiB at most, which is half a million writes |
| A peer answered from its table, which ended at its own newest gap. With a gap on each replica, ids that were on two disks could not be reached | A peer answers from its notes, wherever they lie. The asker checks each cut against the link after it |
| After 10 s without an answer an id was called too old, though the one member that had it was only down | It is too old only once every member has said that it has none. Until then the write is `recovering` |

Fetching them in the background after a repair would need a record of its own in the store, and a move could end before it. In the repair's step
they are atomic with it. The two paths, a job for the store and messages for peers, became one walk along the chain. The store finds a half's
ancestors by their key ranges, where a restart used to guess at them.

## Ids as durable state

That left [one gap at a restart](bugs/restart-before-repair-loses-ids.md) and [two at splits and busy shards](bugs/ids-go-with-a-parent-or-a-long-repair.md), since each way to move a replica had its own rescue.
The record that we had avoided was needed after all. [One walk](../docs/request-ids.md) now follows every event. No option was timed.

| Where ids without a step go | Verdict |
|---|---|
| A larger note in the repair's step | By arithmetic 100 MB at 50,000 writes a second, all in memory, and read with every page list |
| A copy under each half of a split | Hundreds of halves would each copy the parent's |
| A log by key range | A parent that is repaired past its split no longer knows the range that its ids were for |
| **A shelf, on which a cut is named by the link that it leads to** | Chosen. A recall always knows that name, and halves share the entry |

| What the WAL says of outcomes | Verdict |
|---|---|
| The cut's ids, after the seal | The power may fail at the seal |
| Every batch's outcomes, before the attestation | A second fsync for every write |
| Only failed conditions, before the attestation | Built first. In the simulation light nodes then sent 79 reports where a test allows 75, and a tenth of some transactions took 3 epochs |
| **The same without the wait, and one link of the chain at each checkpoint or new base** | Chosen. The rest follows from the batches, and the sealers' chain checks the result |

Without the wait, a power cut within one fsync of the attestation can lose the failed conditions. That costs ids only if this store and
every other that had the cut are destroyed before any has passed them on, which is past the stated limit on lost disks.

A repair cannot insist on the ids. If no peer has them, the shard would stay without that copy of its records for two minutes.

## CPU

A cut's ids are now sorted on every replica, and looked up on all three. In an import that was half of the node's loop. Ids are hashes, so they are sorted by their first bits
and found by interpolation: 55 ns in place of 131 among 100 ids, and 185 in place of 419 among 100,000 (`BenchmarkFind`, one run each on a busy machine).

## Recalling ids

A replica knows from which epoch its table of ids is complete. It recalls older ones, up to two minutes back, and a repair stores those of the cuts that it skips.
Recalled ids must lead to the hash chain that the sealers keep of each shard's attested ids and outcomes. A primary orders an old id only by ids that it can show to its backups.
