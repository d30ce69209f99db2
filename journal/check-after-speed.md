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

## Again, with history, appeals and rolling upgrades

Another model that wrote none of the code after 28152d26 extended the recorder. **Ten runs showed no lost write, wrong answer, false proof, data race or crash.**
Both runs in overload broke the limits on time. Using the manual by hand found two ways in which `watch | import` left a wrong copy:
[Ctrl-C](bugs/interrupted-feed-loses-changes.md), and [an outage of the target](bugs/feed-drops-changes-in-an-outage.md). Both are fixed, and were tried again.

| Further promise | How the record is judged |
|---|---|
| A history has every version, with its epoch, and no other | Each key's last history against all its writes, transactions and proofs. Every earlier history, `--as-of` read and watched version against that. A second prefix opts in during the faults |
| An appealed write is applied at most once, and never after `refused` | Go and TypeScript publishers with little patience are cut off from one or two nodes' write ports, and retry through other clients |
| No honest primary is taken for a censor | The sealers must never log that one ignores a write |
| A range delete takes its own keys, and all of them | Its results count as writes, beside neighbours and rival writers |
| A killed watcher's reader keeps a right copy | `watch --initial --state` was killed 2,452 times. The copy is judged as a range at each step, and the steps must join |
| Two releases work side by side | Each start picks this program or one with a later format. Then all are upgraded in turn, and `finalize` runs during faults |
| A restore keeps the versions | Each key's history against the record: 7,129 versions through two restores, one of them killed twice, and 6,817 through one on 20bbf14f |

Each cluster shared three cores with its load. From c9b5c4af's second run on, a quarter of the starts had AVX-512 switched off, and saved epochs were damaged too.
All builds but one were probed. Only those count appeals, which are the writes that a backup held.

| Code | Run | Faults | Sealed writes | Appeals | Versions | Limits on time |
|---|---|--:|--:|--:|--:|---|
| 0f28bdc2 | 160 MiB, two releases | 69 | 129,031 | 455 | 7,129 | Kept, but for five writes to kept keys |
| d2356f9c | 128 MiB, overload | 14 | 1,137,725 | 463 | 4,510 | **Broken:** writable after 22 s, a write in 33 s |
| d2356f9c | Nodes that limp for 25 s | 10 | 300,625 | 561 | 7,803 | Only recovery was judged |
| d2356f9c | `-race` | 64 | 25,616 | 347 | 1,720 | Kept |
| c9b5c4af | Full disks and lossy links for 25 s | 5 | 91,289 | 172 | 4,015 | Only recovery was judged |
| c9b5c4af | 1 GiB, large shards, mirrors | 81 | 897,215 | 495 | 8,636 | Kept |
| 667e2865 | `-race` | 115 | 52,052 | 431 | 2,480 | Kept |
| 20bbf14f | The first run again | 74 | 126,308 | 433 | 6,817 | Kept |
| 20bbf14f | Unchanged build, 192 MiB | 92 | 505,412 | | 7,822 | Kept |
| 20bbf14f | The overload again | 15 | 1,182,701 | 490 | 5,885 | **Broken:** writable after 43 s, a write in 67 s |

Overload was 7,000 writes a second, and roots still came every 2 s. Its second run was twice as slow as its first. Other tests then crowded the machine, but one run of each cannot rule out a loss of speed. [Later runs](recovery-under-load.md#overload-in-128-mib) found none.

After the first run, writes to kept keys were no longer held to the limits on time, since the manual lets them wait four epochs and then be refused. Without overload
they took up to 8.3 s with no fault and 14.8 s beside one, where plain writes took up to 2.8 and 6.7 s in the later runs.

The checker caught all 33 ways of doctoring a record. It raised two false alarms, and was corrected: it had read a version as an ordinary key, and again wanted roots from a side with half of the keepers.

A real primary was also made to censor. In Go and in TypeScript it was replaced, and the write sealed, after 10 s if it said `forbidden`, 20 s if it said `overloaded`, and 40 s if it said nothing.

Power cuts, clocks, archives, upgrades from released programs, and replicas that forge versions were not checked. TypeScript's histories and range deletes were checked only without faults. The disks were tmpfs.

### The tests that changed since 28152d26

No fault test was made weaker. `TestDishonestNodes` sends its held write without an appeal, so that the liar still has it at the revocation. `TestEpochsStayProvableWhileEveryStoreLags` waits a tenth of an epoch for a notice,
which no promise puts before the answer. The simulated `MkdirAll` lost files as no disk does.

Some other tests are looser. `TestMirrorsShareTheReads` has 30 s in place of 80 reads. The pace under a kept prefix is tested in TypeScript only against a scripted primary. The model of rounds allows 50 ms more at one rate,
and far fewer batches. The guide's test has a window of four epochs in place of two, and does not assert that the archive answered.
