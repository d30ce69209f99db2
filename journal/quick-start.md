# A start that takes writes at once

## The problem

Twelve one-core nodes with 37.5 million records each needed about 350 s to regain the limits after a power cut, with reads and a hot shard. Opening the stores took the first 15 s.
Each replica then hashed all its pages before it could attest, so no shard had a quorum until two members had done that. Meanwhile the refused readers took the cores.
[An earlier round](restart-cost.md) had made the hashing cheaper, and had left the order as it was.

## Writes first, and proofs after the check

The fifth promise holds back proofs, and says nothing of writes. Page digests are durable, and every page is compared with its digest when it is used. There were three options.

| Option | In a prototype, four nodes on one core | |
|---|---|---|
| Check, and then attest and prove | All ready after 42, 35 and 58 s | What we had |
| Attest and prove from the list of pages, and check later | 14, 9 and 20 s | No wrong proof can be served. But a node whose tables were deleted calls itself ready, and counts as a copy |
| **Attest from the list, and prove after the check** | The slowest write fell from 34 and 22 s to 18 and 16. All proved later: 43 and 31 s against 30 and 24 | Chosen. It needs [a scheduler](../ARCHITECTURE.md#who-gets-the-cores) that keeps refused reads from the check |

The check now goes through a shard 256 pages at a time, by key, in whatever version is the newest. It needs no notice, so it begins while the sealers are still starting.
A replica that is behind catches up on the pages that changed, and its check then skips those.

**A quorum may now include a replica with undiscovered damage.** These keep that safe.

- An unchecked backup uses no aids. So a page that it has changed is whole on its disk, and one that it has not changed is whole on the third member's.
- It is reported as unready, so `ready`, `drain` and `remove` do not count it, no holder is released on its word, and no full node deletes its own copy for it.
- Its store keeps deletions, and the node keeps what a mend would need, until it or both other members are checked.
- A replica that has met damage since the start, or whose store was set aside, is still checked before it attests.

`TestAQuorumWithUndiscoveredDamageLosesNothing` seals writes on the word of a damaged member while the third is away, and then empties the primary's disk. The seeded runs hold most nodes' checks back by an epoch or two.

**The order.** A node first checks hot shards and those that it leads, since readers ask it first and it has their terms. Then come those that no other member proves yet, by its seat, and last the rest, as upkeep.
Pulses list the unchecked shards, so a slow or absent member does not leave a shard without a prover for long.

Four things went wrong on the way.

| Found | Change |
|---|---|
| The planner would have taken two unchecked members for a lost quorum, and copied such shards after 24 s | A report says that a replica lacks only its check |
| A preferred member made its terms before its grant, and so never sent them to its backups | It sends them once it leads |
| A returning node attested, and so was handed its shards back before it could prove them | A hand-back waits for the check, unless the primary is unchecked too |
| An unchecked replica kept and saved no terms, so later readers of those epochs would have derived them. We read this in the code, and did not time it | It keeps them, though it proves nothing with them |

The state `Unchecked`, the checks' own ranks and turns in the queue of repairs, the store's `Hurry` and the pulse's `Starting` are gone.

## What twelve dense nodes showed

The first run of this on twelve dense nodes missed the limits: half of the nodes served all their shards after 104 s. A store opened in about a second, but the checks had a tenth of each node's CPU.
One cause was in the scheduler. These were in the start.

| Found | Change | By itself |
|---|---|---|
| First touches of the cache's memory took 9 to 16% of a node's CPU, now in the batches | Until its checks end, a node caches only pages that are missed again and again | Page faults fell from 9 to 4% of a start's CPU, in two unpaired runs on three nodes of 22 million records. **We took it out again,** since [dense nodes then refused writes](where-the-time-goes.md#twelve-dense-nodes) |
| Up to 15% derived terms for readers. The last seven to ten epochs before the cut had not been written, and only primaries saved terms | Large nodes write every epoch or two, and backups save theirs too. A full node's epoch then takes about 220 KB, and not 100 | 102 derivations after a cut, against 146 |
| The replay of the WAL made a primary's first terms an amendment, which no backup could use until the sixteenth seal | A generation's first terms go whole | Most of one node's remaining derivations were then the first for a shard that it led |
| A returning node first checked the shards that were to be handed back, and then had their readers and terms beside its other checks | It checks those last, and makes their terms only then | Not timed |

**What stands in the way.** On those machines a check costs 410 ns a record, nearly half of it in the direct reads of single pages. So 37.5 million records take 15 s of a core, of which a node had 58%.
Heads lie between their values, and only tables that kept them together would need fewer reads. The writes that gather during an outage are also partly refused as overloaded, and a client learns that 18 s or more later.

## Only the end of the log

The store's log may be as large as three quarters of the tables, and a start read all of it, values included. Most of that had been compacted, and stayed for the sake of a few pending rows.

| Option | |
|---|---|
| Durable spills | Rows that stay in memory can be of any age, so they bound nothing. To spill by age would give every part up to seven spills, and each is a read for every cold page |
| A file of rows without values for each segment | It reads 3.7 times less, but still inserts and spills every row |
| Replaying each shard when it is first used | All shards are used at once |
| **One hint file with all pending rows, laid out as spills** | Chosen. A start reads its index, and each part has one spill |

A hint file is written whenever the log has grown by its size. So it at most doubles the bytes of the log, which are a small part of what compactions write, and a start replays on average half that size.
It is never the only copy. A start that finds a table older than the hint file knew, or a segment missing or cut short, replays all the log as before.

We first named each unfinished file by the last finished one's number. After a restart, deleting the old unfinished file then took the new one with it. Only a real cluster showed that.

A start also read each table's label and then its index, one after another. It now reads 64 at once.

## The check's floor

One node with 4.4 million records in 12 full shards, from its profile, on a shared EPYC with AVX-512. The first floor is the time in the kernels themselves, and the next two are estimates.

| Nanoseconds a record | Floor | Before | Now |
|---|--:|--:|--:|
| SHA-256: three blocks, in the vector kernels | 62 | 77 | 77 |
| One direct read for each page of about 105 records | 45 | 48 | 48 |
| Checksums, and merging pending rows | 15 | 34 | 34 |
| First touches of the memory that caches the pages | 0 | 190 | 0 |

We had expected the hashing to be the cost. It was within a quarter of its kernels, and over half of the check was page faults. A check now caches nothing, and led shards are read ahead afterwards, as upkeep.
The commitment of a list of pages takes 5 ms for a full shard. So a full node's floor is about 5 CPU-seconds here, and 1.7 until each shard has a prover.

## Results

Four one-core nodes had 4.4 million records each, at 400 writes a second. The old program is `8a6c371e`, and the new one also has the scheduler and the fixed schedule of seals. They ran in turns on a busy machine.

| Seconds | Before | After |
|---|--:|--:|
| Power cut for 3 s: until all replicas prove | 4.8, 4.4, 4.5 | 2.8, 2.5, 2.7 |
| The same: a node's CPU | 2.3, 1.7, 2.1 | 2.0, 1.3, 1.9 |
| The same: the slowest write | 10.3, 10.8, 11.6 | 9.7, 8.7, 8.7 |
| One node restarts: until it proves all | 2.7, 3.1, 2.9 | 2.5, **3.7**, 2.3 |

Stores so small gain little. With 32 million records and 5.2 GB of log, a node on half a core answered 1.7 s after its start, and opening its store took 0.4 CPU-seconds.
That run was overloaded even without a fault, and its replicas all proved after 72 s. With 22 million records on a whole core they did after 12 to 19 s.
[`research/starts`](../research/starts/README.md) has the scripts.
