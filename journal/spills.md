# Fewer bytes for each write

## The problem

A dense write cost 6.8 KB on the disks of its three replicas, and 8 to 9 in long runs, for a record of 232 bytes. The target was 4.5, and the aim 3.5.
On one replica the WAL takes about 300 bytes, the store's log 274 and its steps 70. The rest is folds.

If a share p of the records may be pending, each table is folded when it has 2p, and a row costs 300 × (1/2p + 0.75) bytes. So 4.5 KB needs p over a quarter, where it was a fourteenth.
The first plan was just to raise p. But a pending row takes 91 bytes of memory, so a quarter is 19 bytes a record. With [led heads resident](resident-heads.md), a budget of 64 leaves about 4.
**The two steps wanted the same memory.**

## Options

Bytes that folds and their substitutes write for a row. All but the first and last are worked out, and were not built.

| Option | Bytes | Why not |
|---|--:|---|
| As it was | 2,300, and more as the records outgrow the memory | |
| A quarter pending, in memory | 830 | It takes half of the heads' memory |
| Values in files of their own, merged at every fourth fold | 1,010 at p = 1/8 | A new format, and heads alone are a third of a table |
| Values stay in the log for good | 490, and the log's cleaning | A range is 100 reads, and a repair or a scrub one for each record |
| A second level of tables | 870 | A new format, and every rule about damage must hold for several tables in a range |
| Memory keeps only each row's place in the log | 680 | A cold page is 26 reads, just when a backup takes over |
| Spills, merged into one | 680 + 330 | It halves the reads for a cold page, but few are read |
| The WAL as the store's log | 274 fewer | The store would have to know batches and generations, for 0.1 us |
| **Spills** | **680 + 82** | |

What made spills right is [aids](../docs/protocol.md#aids). Nobody reads a backup's pending rows before their fold, and a primary has them in its heads.
A spill is a part's pending rows, sorted, without values, and not synced. Readers get the same bytes from it as from memory, so merges, folds and repairs did not change, and neither did any stored format.

- A part is spilled only while its pages come from the disk less than half as often as it is written, counting each spill. It is folded once its spills have cost as many reads as a fold would. So a lean primary folds as before, and gets the memory that its backups give up.
- More may be pending only on a disk that says it has room: a fifth of what is left after the room for a shard or two, up to a third of the tables. The advised disk behaves as before.
- A start writes the spills again as it replays the log. So does a store that is set aside, into the live store's folder.
- A damaged spill is taken from the log again, and no fold passes it. That is a pass over much of the log, so a suspect spill is first read once more: after a short outage every spill would be suspect. After 32 real losses the node restarts, which makes one pass for all.

## What it gained

One replica's log and folds on a real disk, for each write, over as many writes as there were records and after half as many. The window is 20 epochs, and pending rows get 6 bytes for each preloaded record.
Bytes repeat exactly. Times are single runs on a busy machine, old and new side by side or in turn. Add about 370 bytes for the WAL and the steps.

    go test ./internal/node/store/rows -run xx -bench Folds -benchtime 1x [flags]

| Flags | Bytes written | Bytes read | Folds, us | Peak bytes on disk for a record |
|---|--:|--:|--:|--:|
| None: the registry's mix, which doubles the records | 4,398 to **819** | 4,171 to 565 | 10.9 to 4.1 | 327 to 431 |
| `-inserts 40 -deletes 40 -records 1000000` | 2,789 to 1,908 | 2,745 to 1,869 | 14.8 to 11.8 | 359 to 421 |
| The same, once garbage may wait too | to **575** | to 503 | to 5.2 | to 584 |
| `-ascending -records 1000000` | 1,446 to 638 | 1,195 to 362 | 6.3 to 2.9 | 374 to 490 |
| `-value-bytes 4000 -records 120000 -writes 200` | 27,515 to 10,389 | 24,835 to 7,294 | 40 to 14 | 5,018 to 5,883 |
| `-value-bytes 100000 -records 6000 -writes 10` | 617,000 to 293,000 | 548,000 to 216,000 | 715 to 348 | 125,000 to 151,000 |

Only the third row is from after that change. With as many deletes as inserts, the rule that folds a table with an eighth of garbage came before the limit on pending rows.
A table that is still being written may now hold as large a share of garbage as may be pending. An idle one gives its room back as before.

Three nodes with 24 full shards wrote 3.2 to 3.6 KB for a write, WAL included, in nine runs of 8 to 16 s at 27,000 to 50,000 a second. Those began with the log of a sorted preload, and are too short to be a steady state.

Against release b9282241, with all other changes too, on three nodes and three shared cores. Each is one run of 30 to 40 s on a machine whose load varied twofold, so only the bytes are firm.

| Load | KB written for a write | KB read | Sealed for each CPU-second | Peak disk, GB |
|---|--:|--:|--:|--:|
| Lean: 2.2 million records in 323 MiB, 8,000 a second | 5.3 to 3.1 | 36 to 8.2 | 3,816 to 6,041 | 0.89 to 1.03 |
| Values of 4 KB, 1,500 a second | 83 to 32 | 62 to 12 | 2,712 to 3,652 | 1.57 to 1.92 |
| Values of 100 KB, 80 a second; the new build twice | 1,941 to 884, 1,029 | 1,486 to 441, 570 | 194 to 256, 254 | 1.49 to 1.70 |

Two runs of the new build missed the acknowledgement's limit, which the release's kept: the lean one at 4.0 s, and the first with 100 KB at 5.2 s. The second had 2.4 s. We did not find out whether the machine was the cause.

## What it costs

| | |
|---|---|
| A roomy disk | The last column above |
| A start | 0.3 s became 0.8 for 3 million records, since the log is longer and its rows are spilled |
| A start with no room for spills | It holds all pending rows in memory until it has folded them. Folds now [keep those near the store's memory](memory.md#what-the-runtime-does-not-see) |
| A page that memory lacks | About 18 KB in place of 10 at a high rate, since a batch's reads of one spill are merged across their gaps |
| A range or a repair | A quarter of the values are read from the log one by one. A wiped node got 10 million records in under 21 s, for 0.9 million reads of its peers |

## Values' offsets

A proof whose head was in memory read its whole block, 27 KB, for one value. The first plan would have kept offsets in the heads, but each fold moves them, and the cache knows nothing of tables.
Instead a table keeps two bytes of each value's hash and two of its length, made from heads that are read or written anyway. The result is a guess, which the hash checks. A spilled row takes twelve bytes.

## Wrong guesses

- *A file for each spill is cheap.* To create one took about 1 ms on this ext4, which was a quarter of the benchmark. A part's spills now share a file.
- *Folds would reach their floor of 0.8 us a replica.* They take 3 to 4 on a busy machine, and nearly half of that is the kernel's. At 500 writes for a shard in an epoch the values take 0.2 reads a row, and more at lower rates.
  Leaving the leaves out of backups' tables would save about a tenth, and was not built.
