# An independent check after the work on speed

A model that wrote none of that code recorded real clusters under load and faults. **No run lost an acknowledged write, or showed a wrong answer, a false proof,
a data race or a crash.** One loss of speed was found, and is only partly mended.

## The promises

| Promise | How the record is judged |
|---|---|
| A sealed write stays, a refused one never shows, and an id counts once | Every proof of a key, at every epoch, against all its writes. At the end all is killed, restarted and read back |
| Conditions and transactions are decided rightly, with aids too (R19, R20) | Against the proven state before them. Accounts must add up at each epoch |
| Absences, ranges, watches and receipts are complete, and reads do not go back | Against the same writes |
| An epoch has one root, which is the sum of its records | Recomputed from docs/formats.md, without the product's code |
| An honest node serves no proof that fails | Each call of `OnBadAnswer` is a violation |
| A shard without a quorum does not move. The window and pins stay provable | Two members are stopped. Each node is asked after each round |
| A spill is never the only copy. Damage and a full disk cost only time | The rows above, under those faults |
| Service goes on beside one fault, and returns after any | Roots within 6 s, writes within 12 s, and every shard writable 20 s after a round |

Power cuts, clocks, dishonest nodes, archives, upgrades and the TypeScript client were not checked. The disks were tmpfs, so a missing fsync would not show.

## Method

Four or five nodes and three sealers ran in network namespaces, on four cores. Faults overlapped: kills of one and of all, pauses, cuts, hung disks, old and empty disks,
full disks, damaged tables and logs, and spills that were damaged, cut short or deleted. Shards split and moved meanwhile. Keys had 1 to 1,024 bytes, and values every allowed size.

A *probed* build has a store with a fiftieth of its memory or less, overwrites each freed block and receive buffer, and counts evictions, gathered reads and sweeps of the write port.

| Code | Build | Faults | Sealed writes | Extracts | Briefs | Spill files | Evictions | Gathered reads | Swept reads |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 58825ea4 | Unchanged, 128 MiB | 27 | 507,414 | 12,133 | 5,205 | 3,129 | | | |
| 58825ea4 | Probed, `-race` | 36 | 83,528 | 2,191 | 556 | 4,537 | 1,182 | 43,801 | |
| cc2141fb | Probed | 131 | 445,202 | over 5,500 | over 900 | over 20,000 | 1,462 | 128,264 | 214,957 |
| d789fe00 | Unchanged, 128 MiB, starved | 16 | 409,248 | 6,999 | 2,500 | 1,023 | | | |
| d789fe00 | Probed, `-race`, starved | 99 | 55,313 | 2,545 | 363 | 5,005 | 1,715 | 36,663 | 0 |
| d789fe00 | Probed, starved | 50 | 194,154 | 4,839 | 1,313 | 10,367 | 647 | 30,900 | 47,968 |
| d789fe00 | Probed | 51 | 156,289 | 2,132 | 319 | 8,269 | 529 | 30,447 | 60,513 |

The last run has the seed, load and rounds of the one before, with less competition for the cores. It broke no promise and no limit, and the checker caught all 25 ways of doctoring its record.

The first two runs and the starved ones broke the limits on time. Starved means that up to four clusters shared the cores, which was a mistake. Two of those gave up before the last
read-back. In one, the recorder itself took 7 s for a read, while the node answered `curl` in 2 ms. In the other, a `-race` node was still recovering 150 s after writes had resumed, and its stacks were lost.

## The least budget is slower after a fault

Four nodes with `--memory 128MiB` held 300,000 records, and were offered 1,600 writes and 30 transactions a second. A node that is short of memory takes a sixteenth of its writes.

| Code | Longest wait until every shard took a write, s | Time short of memory |
|---|---|---|
| 51a60811, before the work | 14 | 19% |
| After it | 78, over 90, 77, 87, over 120 | 45% and 40% in the last two |
| With the change below | 15, 41, and 60 when starved | 20%, 17%, 32% |

We first blamed the arena, but it held 2.5 MB. What was new and never gave way was 2.7 MB of combs and about 2 MB of cached openings, where a node is short from 74 MB on.
Those and the replaced terms now go while it is short. The 41 s were measured beside the run of over 120 s. **That has not been shown to close the gap.** The old code has only one whole run.

## Other findings

- Under starvation, an epoch that was four to six seals old was held by one node, and three times by none. A lagging node probably cannot serve cuts that still wait for its store. That [was the cause](bugs/lagging-stores-hide-recent-epochs.md).
- When the Go client gives up a write that it never sent, it copies the reason from the lane's last failure. So a new transaction can end `refused` with `id_too_old`. That code is older.
- The checker raised two false alarms. One side of a split had half of the keepers, and rightly stopped. One shard gained a new member while two were down, which a stale map hid.

## The changed tests

No test of a kill, a cut or a disk was made weaker. Those that went with their code have successors, with two exceptions: nothing now asserts in `routing` that a hot shard's silent
member gives up all its keys, and `scripts/sabotage.sh` has no case for a kept page outside the window or on a recovering replica, though both are tested.
