# Kept history in dated batches

Writes under a kept prefix ran at 6% of the rate of plain ones: 2,700 a second against 42,000 on two cores, at 337 µs each against 37.
A version names the epoch whose root first has it, and only an offer knew its epoch. So [each write went as a transaction](kept-history.md), with its own trial, its own curve work and a second pass after the seal, and a shard took 1,024 in an epoch.

Released auditors compare that stamp exactly. It is in the record's key, and so in a page's hash. A batch therefore has to guess its epoch, and the question is what happens when the guess is wrong.

## What a miss may cost

| Design | After a miss | Result |
|---|---|---|
| Approximate stamps | Nothing | Not built. Released auditors would call them misdated. |
| [Redating](../research/dated), the first prototype | The next batch lists the unsealed versions, and moves them to its own date | 20,000 a second, or 0.48 of plain. But every later batch inherits the debt. Plain writes then wait for a date to be met, the list grows with each miss, and after 8 s the oldest batch is too old to seal at all. A split cannot follow, since nothing could redate it. |
| The seal gives the date | Each replica computes the same batches again for the next epoch | Not built. It sends nothing twice, but a state would no longer follow from the chain alone. A replay, a repair from the WAL and a replica that missed notices would all need each cut's epoch. Plain writes wait as they do with redating. |
| One offer for all kept writes | The offer lapses | Not built. It needs the commit batch, gets no aids, and is for the next epoch only, so a slow shard never seals one. |
| **Rollback** | An undated batch restores the state from before, and the writes are ordered again | Built. Nothing after a rollback depends on a date, so each attempt starts afresh and plain writes go on. A replica that has not yet computed the missed batch skips it. |

A rollback costs more than redating when it happens, since the writes are sent, checked and logged again. It is the only design here in which a shard that never meets a date still seals its plain writes.

**What it cannot do.** The cut of a date must hold all that was sealed before, and is computed in advance. So plain writes that come while a date is open must wait for it, or else spoil it.
That costs nothing while the date is the next epoch. On a shard that needs k epochs, a plain write takes up to 2k, and would take k + 1 alone. Only shards with both kinds of key pay that, and a prefix has at most two.

## Details that took thought

- **Versions are writes to the store.** Each write is followed by the put of its version, with a condition that only the store knows: the write before has changed its key. Multiproofs and state diffs then needed no change.
- **One change for each key.** The prototype let one write to a key into a cut. A thousand publishers who vie for one name would then have needed a thousand epochs to hear that they had lost. A write now follows another if its condition must fail after that one, which the primary can tell without reading the key.
- **Cached pages are changed in place,** so a rollback recalls them from the records that they have replaced. Dated batches keep those for that purpose.
- **Appeals.** A write in a plain batch is as good as sealed, but a censor could let a dated batch miss for ever. So time counts against the primary until the seal. It is not called a censor for that, since a slow one looks the same.
- **A wrong guess:** that a batch which waits for a later date could count as waiting for a seal. A primary refuses writes once a batch has used half its life, so far dates had plain writes refused as `overloaded`. The simulation showed that at once.

## Choosing the date

With [a seal each second](seal-schedule.md), a batch may be closed at any time in a gap, and a notice may come after the round has begun.

| The date | What happened |
|---|---|
| The next epoch, and later ones after two misses | At 42,000 a second, 6.5% were late, and one epoch rolled back 48 of 64 shards. Many batches had been closed 20 ms before a notice, for an epoch that was already sealed. |
| The first seal after 1.5 times what the shard's last batches took | 0.2% late at that rate, and 0.4% at 48,000, in one run. An import's first epochs still rolled back 14% of its writes. |
| The same, or the node's unfinished work if that is longer | Those fell to 4%. But an idle node assumes 200 µs for a write, so after a split it chose dates 8 s away. An import into one shard went from 15 to between 20 and 34 s. |
| **The same, but one slow batch or that guess adds a gap at most** | Under 1% rolled back in that import of random keys, and 14 to 18 s into one shard. |

A date that is too near wastes a batch. One that is too far stops the shard, since dates cannot fall. So the second mistake needs the tighter bound.

## Figures

Three nodes and three sealers shared two cores of a busy machine, with 64 shards (`scripts/kinds.sh`, 10 s at each rate). A peak is the highest rate of a ramp with at most 1% of the acknowledgements late. Reads were not judged. No answer was wrong.

| Turn | Kept, before | Kept | Plain | Share |
|---|--:|--:|--:|--:|
| 1 | At least 4,800 | 40,000 | 56,000 | 0.71 |
| 2 | 3,600 | 32,000 | 64,000 | 0.50 |
| 3 | At least 4,800 | 48,000 | 56,000 | 0.86 |

The steps were 8,000 apart, and the machine's load varied between 27 and 72. Near the peaks the nodes spent 41 to 52 µs on a kept write, 29 to 33 on a plain one, and 160 to 200 on a kept one before.
With the earlier schedule of seals, dated batches alone reached 22,000 against at least 60,000. There, a second write to a key within 2 s was late by its wait alone.

**The floor** is a plain write plus one more record. The curve's work is the same, since a version is nearly always on its key's page. In profiles at 20,000 a second the whole difference was editing and hashing that record, pages that outgrow their blocks twice as often, and its row.
With 1.6 million plain records in larger pages, or half as many kept ones, the costs were 56 and 39 µs.

| Single runs, in seconds (`research/dated`) | Plain | Kept |
|---|--:|--:|
| `import`, 500,000 random keys | 6.8 | 8.1 |
| The same, sorted | 5.9 | 6.8 |
| The same, into one shard that then splits | 7.8 to 8.0 | 13.8 to 17.9 |
| `import`, 20,000 values of 8 KB | 3.9 | 4.8 |
| TypeScript, 100,000 writes, where the client is the limit | 11.3 | 9.4 |
| p99 of a light plain publisher, in a shard with 2,000 other writes a second | 1.6 | 1.6 |
| The same with 20,000 | 1.3 | 2.1 |

With updates by Zipf's law at 20,000 a second, both kinds sealed 17,700 a second. The rest went to the hottest keys. Plain ones are superseded in an epoch, but kept ones are refused after their patience, since a key has one version in an epoch.

Without a quorum, kept writes are now signed for no longer than plain ones, and so are refused as soon. `TestKeptWritesWithoutAQuorumAreRefusedAsSoonAsPlainOnes` fails on the earlier design.

## In the simulation

The model derives the versions from the difference between two epochs, as before. Half of its seeds with history now lose the attestations for a third of all dates, while one node lies about the others, and a third run with aids.
500 seeds passed. Directed tests have forged chains, slow shards, a censor, and a shard that meets no date.
Two runs of `chaos --keep-history`, with 13 faults and over 200 splits each, checked 52,000 versions and found no violation.
