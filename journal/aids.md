# Backups that do not read their disks

## The problem

On a [dense node](dense.md) each of a write's three replicas [read the write's page](cold-writes.md). In a profile of b9282241 that was 63 of
168 us for a sealed write, and most of its 38 KB read. No cache helps while a node must cache three replicas' heads: they take 106 bytes a record, and it has 64.
If backups needed no pages, it could keep the third that it leads.

Three things could not change: the digests, that an attester vouches only for what it computed (R1), and that one dishonest node forges nothing.

## The options

These are us for one replica to apply a write to a full-size shard. The prototype's were measured on another day.

| Way | Prototype | Built, three runs | Bytes sent |
|---|--:|--:|--:|
| From the disk | 23.0 | 25.1, 27.9, 26.8 | |
| From a cached page | 5.2 | 4.2, 4.7, 4.6 | |
| The same, making an extract and a brief | 6.8 | 5.2, 5.9, 5.6 | |
| **From an extract** | 6.1 | 3.8, 4.1, 3.9 | 850; the prototype's 1,069 |
| **From a brief** | 2.1 | 0.48, 0.50, 0.61 | 36; the prototype's 166 |
| From one path, as a stable tree would give | 2.2 | | 307 |

    go test ./internal/node/store -run xx -bench Apply -benchtime 1x -records 1100000 -shards 3 -page-records 128 -writes 150 -epochs 250

The files were in memory, so a real disk costs more. Without AVX-512, one run took 31.4 from the disk, 6.0 making and 4.6 from an extract.

- **All of a page's leaves** as the extract did not pay: a write cost 175 us against 168, since a KB between nodes cost 2.7.
- **A stable tree** would change every digest, for an estimated 8 us.
- **Backups that apply lazily** could not attest, and a page is written minutes apart, so they would share no reads.
- **An attester that keeps only leaves** would need only the cell, and save an estimated 3 us. It takes 9 bytes for each held record, which the led heads need. Not built.

### Extracts

A page's tree is balanced by count, so an insertion moves the boundaries of about a third of its subtrees. The extract has the cell that is cut in two, and the tops of
the largest subtrees that the old and the new tree share, about 28. The backup hashes both trees from the same tops. Both sides derive those subtrees' sizes from the
counts of cells, so none is sent and none can be malformed. A table for each size of tree gives the join wherever two known nodes meet, where the prototype recursed.

A page that will split, is large, or is named by a transaction has no entry, and the backup reads it. A backup that has a page cached edits that instead, so its readers still find it.

**No hash covers the length of a replaced value.** A lying primary can thus skew a backup's count of bytes, which feeds estimates of room and garbage. The design meant folds to correct
it, but a fold sees one table and the count is a shard's. It is now never negative, and a load or a repair counts again.

### Briefs

The design had the third replica believe the primary's brief until the seal, and then compare it with the sealed commitment and with a hash of the changes that both attesters would add.
We did not build that. It needs the sealers to carry the hash, and a way back when it differs. It also had a hole: equal digests do not show equal fences. A primary that merges two pages and
splits a third into the freed slot could call that three plain edits, and leave the third replica a wrong page list under the right commitment.

**So both other members send the brief, and it counts only if the bytes agree.** One liar then has no say, the ledger does not change, and the brief can hold everything:
outcomes, the order of keys, splits and merges. That is why it costs a fifth of the prototype's. Sending it twice takes 36 bytes and needs no second kind of message, as a hash would.

A bit that flips in a key in the third replica's memory used to show in its commitment. With a brief it would have been stored, so a brief has a checksum of its changes.

The price is that the third replica no longer hides a slow attester. It takes over when the other fails, is half an epoch behind the primary, or lets a seal pass.

## In a cluster

Three one-core nodes and three sealers shared three cores, with 12 full shards, 524 MiB a node and 8,000 writes a second. Led heads were resident throughout. One running
cluster was switched between the three ways, for 12 s each, in the order ABC CBA ABC. The machine had other work, and at this rate fixed costs are large.

| | Sealed writes for each CPU-second | KB read for a write | Acknowledgement p99, s |
|---|--:|--:|--:|
| No aids | 5,202, 3,933, 4,112 | 22.8, 31.0, 32.2 | 2.35, 2.45, 2.42 |
| Extracts to both backups | 5,110, 5,646, 4,858 | 2.9, 3.4, 4.4 | 2.35, 2.35, 2.40 |
| **An extract to one, and briefs to the other** | 5,862, 5,781, 5,312 | 3.1, 3.4, 5.1 | 2.33, 2.33, 2.45 |

The prototype's acknowledgements had risen by up to 0.4 s, as its backups started later. We expected to need an earlier main round, and did not at this load.
A comparison on a quiet 32-core machine gave nothing, because three preloads side by side did not end in the time that we had allowed.

### Briefs where pages fit

In the plain shape a cached page costs 2.9, 2.9 and 3.0 us, and a brief 0.43 to 0.48. That would save about 3% of a write. One pair of overloaded six-core clusters sealed 5,507 writes
for each CPU-second without, and 5,449 with. The third replica would then be cold for its readers and after a failover, and would hide no slow attester. So briefs go
only where pages do not fit. `research/aids/briefs-everywhere.patch` is the other way.

## What goes wrong

| Case | What the backup does |
|---|---|
| A false extract, or two briefs that differ | It applies the batch from its own pages, and rests |
| No extract within an epoch, or no second brief within half of one | The same |
| A seal passes a briefed batch by | It computes that batch and attests it, and rests |
| The sender fails, or the batch is sealed first | It applies the batch from its own pages |
| Three pulses overtake an extract | It rests from that primary's extracts, since they nearly triple the bytes on a full link. No real link has tested this |

A rest is 2 epochs without such aids, and doubles up to 512 until 64 pass calmly. One for lateness [has since become much shorter](full-recovery.md#a-backup-that-lags). A fixed long rest would let each overload switch aids off just when they are needed.

**A wrong guess.** We took it that a dead attester brings interim seals, and the simulation agreed: 3.0 and 3.3 s for the slowest write, against 2.8 and 3.3 without aids. But a real node that was paused for
a fourth time cost 4.36 s, against 2.5 and 2.9 without aids and 3.2 with them before. Interim seals come with grants, and that node probably led nothing by then. The simulation gave 4.4 s for such a node.
The backup that takes over now asks for interim seals itself, and the attester sends it pulses as often as a primary would. That gives 2.4 to 3.1 s.

**A bug that the first 500 seeds missed, and 7 of the next 500 found.** A page is split differently if its new keys were all appended. With an extract, the end of the last patch looked like the end of the page.
We had thought that harmless, since a page that will split has no entry. But a shard without free slots lets pages overfill, and splits them in a batch whose merges free one. The backup then attested another
commitment than its primary, and was later repaired. No record was wrong. The store's random test had pages that seldom merged while the slots were full, and now has such a shard.

**Damage on a backup's disk is found later.** A write used to check its page's head on all three disks. Now a backup's table is checked when it is folded, read or scrubbed, as its values always were.
Folds come with writes, so a shard that is written still has its heads read, but at full size perhaps an hour later.

## The cost of applying

In the benchmark, three replicas now spend about 10 us on a dense write, where three reads took 80. One cluster's profile, on a busy machine and before the changes below, had 20,
of which 4.5 were pages that were still read. About 110 inner nodes and 20 other blocks are hashed, which is 2.1 us at the kernel's speed, and the primary
brings 10 KB from memory. The rest is flat: no other function has over 7%.

Two builds in turns differed by less than one build did from itself. So each rival was linked into one program, and each batch drew one at random.

| Change | Before | After | Kept |
|---|--:|--:|---|
| Hashing 16 pages at a time while the next are fetched: making | 10.6, 8.2 | 9.9, 7.7 | Yes |
| The same, with the extract fetched ahead: from an extract | 6.6, 5.3 | 5.7, 4.6 | Yes |
| The same in the plain shape | 4.09, 4.22 | 4.05, 4.11 | Yes |
| Loops for keys of mixed lengths, with package names: making / plain, one run | 10.7 / 4.8 | 9.0 / 4.4 | Yes |
| The same with random keys | 8.3 / 3.9 | 8.0 / 3.9 | Yes |
| Finding shared subtrees without branches: from an extract | 5.4, 4.6 | 5.4, 4.6 | No |
| A table of them (`research/aids/tabled-subtrees.patch`) | 3.58, 3.51, 3.52 | 3.51, 3.47, 3.45 | No |
| Two sets of 16 lanes interleaved, in C: ns a block | 20.5, 20.5, 20.1 | 20.9, 21.3, 21.1 | No |

We had guessed that the hash kernel waited for its own results, and that mispredicted branches were the cost of finding subtrees. Both follow the count of instructions.

With package names as keys, one run took 5.7 us making and 3.6 from an extract of 890 bytes. With ascending keys it took 2.5 and 1.7, and 146 bytes, since a batch shares its pages.

**Hashing across shards was not built.** With 2,048 shards on three nodes and about two writes to a batch, a write cost 535 us. Applying was 35 of them, and its hashing under 5. The loop was 120,
of which the review of all shards at each pulse was 30; the rest is first touches of each shard's state, at every stage. Fewer batches would save that, and fuller lanes would not.

## Not done

Transactions are tried and taken on each replica's own pages. Learners, mirrors and a replay get no aids.

## Finding damage

A backup that uses aids does not read its pages for a write, so only folds and the scrub find the damage on its disk.
