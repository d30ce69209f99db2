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

## In the simulation

The model derives the versions from the difference between two epochs, as before. Half of its seeds with history now lose the attestations for a third of all dates, while one node lies about the others, and a third run with aids.
500 seeds passed. Directed tests have forged chains, slow shards, a censor, and a shard that meets no date.
