# Archives

## The problem

A phone held a root, and five minutes later nobody could answer for it. Comparable systems keep 30 to 90 days.

A longer window suits hours, not weeks. A registry of 32 shards took 909,000 writes in 8,600 epochs, in one run. The last column
scales that to 30 days at 2,000 writes a second on 128 shards. A drain would also wait for the whole window, and nobody copies it to a new disk.

| What grows | Measured | Estimate for 30 days |
|---|---|--:|
| Memory that a node cannot shed | 60 bytes a cut | 10 GB |
| Steps | 140 bytes a cut and 55 a write | 310 GB |
| `data/past`, and each sealer's tables | Each 275 bytes a shard and epoch | 45 GB each |
| A restart | 1.6 CPU-seconds, against 0.3 | 10 minutes |
| The sealers' `Tables.Prune` | 226 ms an epoch with 1.3 million tables | |

Checkpoints and logs in a bucket would replay an estimated 400 MB for one proof. Thinning the window cannot prove every root, and blocks drains.
So the past is another role's, and the node's store did not change.

## Decisions

**Keep pages, digests and top openings, and derive the rest.** The lower opening terms would take an estimated 35 KB a cut, and take 22 ms
to derive. A top opening takes 176 bytes, and up to 159 ms to derive from 8,192 shards. The sealers have them all, so archives ask the sealers.

**One way in.** The design copied closed volumes as files. That is a second format to trust, a second check to write, and works only between
equal ranges. Instead a new, damaged or returning archive pulls epochs from the others exactly as it pulls them from nodes. It costs the
CPU of following once more, and lets a range be divided after the fact.

**Any range of keys.** The design tied a range to shard boundaries, which merges would remove. An archive keeps each shard that overlaps its range.

**A volume is one unbroken run of epochs, for the whole range.** So a report is a few spans, and a referral needs no table of shards.
The next volume copies an epoch in the background,
and then catches up from the last, so following never pauses.

**An epoch may lack shards.** At first it was stored whole or not at all. A tester showed that one lost shard then ended the history of all keys, and that
a first copy which outlasted the hold started over for ever. Moving an unfinished volume to a later epoch would not converge under writes that change
most pages in an hour. Now a shard that fails, or whose copy has had half the hold, is left out, and the others are followed. Its rows stay, and the next
attempt hashes them and fetches only the wrong pages. A report says only which epochs are partial, so a reader of a lacked shard may be referred in vain.

**Rows are written first, and read back to be hashed.** That checks the bytes which will be served, and an epoch of any size takes little memory.
The commitment binds a list's digests but not its fences, so a false list can lead false rows into pages that the true list calls unchanged.
Each new attempt therefore undoes the last one's rows.

**The hold is counted in epochs.** The ledger has no clock that it could trust for this. Interim seals use up none of it. Once an archive is
further behind than the hold, the window goes back to its usual length, since a gap is then certain and more would only cost the nodes.

**An epoch expires by its root's time and by the count of epochs, whichever is later.** So a sealer's wrong clock deletes nothing.

**Archives are not in the map.** Their epochs change all the time, and the map goes to every client. A notice says only whether there are any,
and a node fetches the list when it has somebody to refer.

**A read that fails is not yet damage.** A volume with a wrong hash is replaced. One that could not be read is cleared by a scrub that reads it all.

## What failed

- Referring with `outside_window` failed 395 of 500 batched Go reads, since released clients take it for the last word. With `not_held` none failed.
- Following as `watch` does doubled the nodes' CPU, from 55 to 110 µs a write. Nodes now list the keys written between two cuts, as a hint that the page's digest checks.
- An old page's range covers later inserts, and a million of them cost 256 ms. With Pebble's block filter on epochs they cost 1 ms.
- Half a million deleted keys in a page's range cost 125 ms. Such stretches are now noted under the page's digest, and a wrong note costs only a second read.
- The filler at first passed over epochs whose only other archive was merely down, and left them for 300 epochs. It now asks only those that report.

## Results

One virtual AMD EPYC machine with AVX-512 IFMA, on four cores, while its other cores were busy. Records have 232 bytes.

`BenchmarkFullShard` fills a shard with 360,000 records and overwrites 1,440,000, as in the life of one volume. Each row is one run.

| Writes an epoch | Disk for a write, with the first copy | Following, with the node's part | First proof after a start, with derived terms |
|---|--:|--:|--:|
| 49 | 353 bytes | 331 µs | 44 ms |
| 2,000 | 336 bytes | 161 µs | 46 ms |
| 2,000, by Zipf's law | 321 bytes | 164 µs | 41 ms |

That missed the target of 40 ms, so a shard's first read now makes its opening as four sums and keeps no terms. After 180,000 overwrites the median fell from
42 to 30 ms, in one run each, and the worst of 150 was 44. Of the 30, the sums take 12, loading the shard's keys 9, and its page list 4.

`scripts/archive-cost.sh` gives three nodes 4,000 writes a second for 40 s, without and with an archive in turns. The figures are the nodes' CPU for a write.
The share that answers pulls is from their profiles, and leaves out the transport.

| Shape | Without, µs | With, µs | Pulls | The archive's own, µs |
|---|---|---|---|---|
| Plain: 64 shards, 768,000 records | 145, 148, 178 | 155, 158, 155 | 3.3%, 3.2%, 2.3% | |
| Dense: 8 shards, 2,928,000 records | 282, 296, 283 | 277, 320, 279 | 1.5%, 1.5%, 1.4% | 150, 181, 175 |

`BenchmarkAging` has one write an epoch, volumes of 2 MiB and a memory budget of 64 MiB.

| Epochs | Volumes | From a start to the next stored epoch | Heap then | After 2,000 proofs at random epochs |
|--:|--:|--:|--:|--:|
| 1,000 | 1 | 27 ms | 0.6 MB | 3.4 MB |
| 10,000 | 6 | 15 ms | 0.4 MB | 5.1 MB |
| 100,000 | 57 | 18 ms | 2.0 MB | 10.4 MB |

Real processes were aged too, with epochs of 8 ms, 100 writes a second and `--memory 256MiB`. Each restart is from a kill until `ready`, three times.
At 30,000 epochs, left out here, other tests had the same cores, and restarts took 4 to 22 s.

| Epochs | Archive's restart, s | Its anonymous memory before and after, MB | A node's restart, s | A node's memory, MB |
|--:|---|---|---|--:|
| 10,000 | 0.13 to 0.20 | 35, 32 | 1.5 to 2.0 | 57 |
| 50,000 | 0.15 to 0.95 | 68, 45 | 2.0 to 5.8 | 89 |
| 100,000 | 0.10 to 0.15 | 78, 50 | 1.4 to 4.2 | 113 |

Both stayed within their budgets, but neither's memory had levelled off, and there was no run without an archive to compare.

All those figures are from before an epoch could lack shards.

`scripts/aging.sh` then overwrote 4,096 keys for 150,000 epochs, at about 48 a second, with all data on a RAM disk. Each cell has the live heap after a collection, and the
anonymous memory, in MB. The node, sealer and archive ran throughout, and another node and archive were killed for each row. It is one run, and other tests shared its three cores until about 90,000.

| Epochs | Archive | Node | Sealer | Archive's restart, s | Node's restart, s |
|--:|---|---|---|--:|--:|
| 10,000 | 16, 33 | 18, 40 | 6, 23 | 0.3 | 1.1 |
| 20,000 | 20, 39 | 21, 53 | 6, 24 | 2.8 | 2.3 |
| 50,000 | 32, 76 | 25, 71 | 8, 32 | 0.8 | 2.8 |
| 80,000 | 31, 65 | 24, 64 | 6, 32 | 0.2 | 1.3 |
| 100,000 | 30, 74 | 23, 74 | 5, 34 | 0.4 | 1.0 |
| 120,000 | 39, 87 | 24, 73 | 6, 33 | 0.6 | 1.0 |
| 150,000 | 31, 69 | 24, 76 | 6, 28 | 0.5 | 1.4 |

The rows include the worst restarts and the archive's highest memory. What had looked like a leak was, by heap profiles, Pebble's own buffers and the node's cache of values, which fill by 50,000 epochs.
The heaps are level from there. A node's anonymous memory was 62 to 73 MB from then until 90,000, and 66 to 80 afterwards. We did not find out whether that goes on.

Two runs of `chaos --archives 2 --window 10` had 105 faults, 395 splits, 1,770 moves and 462,000 checked proofs, from nodes and archives, and no violation.
The second had transactions. A third, since then, had 39 faults and 125,000 proofs, and none either. A power cut at each of 383 writes of a volume's life lost nothing that had been reported.

A tester found that `remove` counted a damaged archive as a copy, that a longer retention served expired epochs again, and that an inherited gap was not shown.
The hold also ended only once nodes refused puts, and a node that started without sealers called archived epochs expired. Those are fixed.
A fixed margin of 96 MiB was enough at 2 MB a second on each node. At 12 MB a second on 900 MB the store took 20 s to free what was held, and 178 writes were refused
as `disk_full`. With half of the node's room as the margin, none was. Each is one run.

A second look found two more. A watcher that met a gap jumped to the latest epoch, past all that was archived since. Provable epochs cannot be bisected, so it now takes
the starts of the archives' runs from the status, as hints. And the hold minded only the nodes' disks, though a sealer keeps a table for each held epoch and ends on a full disk.
Each sealer now ends the hold for its own disk, which needs no new report.

## What is left

- `archives` does not name the shards that are lacked. Mending one copies the whole range into a new volume, and needs an archive that lacks nothing of that epoch.
- `remove` wants `--force` if no archive has all of an epoch, even if the others lack only the same shard.
- The hold ends before a node's disk is short, but only once its memory is.
- The dashboard has no panel for archives. Nothing was measured on several machines, or without AVX-512.

## Gaps

A copy that outlasts half the hold goes on shard by shard, and the epochs until its end are a gap.
If no holder gives a cut, the archive waits for half the hold, or briefly if all say that they lack it.
