# Workloads that are hard on a store, against v0.1.0

`scripts/workloads.sh` runs three nodes, three sealers and the load on one 8-core virtual machine, with ample memory, for 20 s.
Each workload had a machine, on which the two programs took turns three times. The machines' speed changed by up to 1.9 times between turns,
so compare figures in the same place. The CPU time is that of all the servers, and only today's includes checking signatures.
No write or read was refused, and no answer was wrong.

| Workload | v0.1.0, us a write | As the page store first landed | v0.1.0 again, an hour later | Today | Disk peak, MB: v0.1.0 / today |
|---|--:|--:|--:|--:|--:|
| The registry's mix | 136, 132, 112 | 147, 112, 131 | 176, 193, 113 | 159, 154, 83 | 339 / 371 |
| Only overwrites | 101, 117, 108 | 126, 114, 118 | 178, 129, 116 | 140, 85, 71 | 336 / 373 |
| Only deletes | 133, 133, 141 | 139, 133, 128 | 94, 93, 95 | 79, 71, 75 | 341 / 381 |
| Appends | 130, 128, 121 | 153, 134, 133 | 82, 81, 87 | 67, 67, 72 | 124 / 138 |
| Debian's package names | 166, 134, 148 | 152, 160, 137 | 145, 155, 135 | 115, 123, 81 | 325 / 370 |
| Empty values | 89, 125, 127 | 94, 123, 127 | 178, 157, 162 | 139, 142, 136 | 120 / 140 |
| Values of 4 KB | 400, 340, 386 | 362, 384, 347 | 481, 528, 494 | 313, 411, 399 | 1,054 / 1,360 |
| Values of up to 1 MiB, in ms | 37, 31, 33 | 28, 29, 26 | 29, 37, 36 | 29, 27, 22 | 1,157 / 1,481 |
| Keys of 1,024 bytes | 297, 296, 310 | 354, 272, 306 | 347, 359, 318 | 294, 304, 234 | 666 / 642 |
| Pages grown tenfold | 306, 314, 283 | 311, 351, 357 | 243, 216, 224 | 202, 171, 169 | 324 / 373 |
| 4,096 tiny shards | 365, 263, 355 | 343, 328, 281 | 285, 275, 270 | 223, 226, 202 | 227 / 234 |
| One shard | 177, 170, 163 | 197, 204, 163 | 164, 166, 149 | 143, 159, 132 | 222 / 241 |

| Two million records, in seconds | v0.1.0 | First landed | v0.1.0 again | Today |
|---|--:|--:|--:|--:|
| `import` | 18.3, 18.2, 17.8 | 20.3, 22.1, 20.3 | 16.1, 16.2, 16.3 | 16.2, 14.0, 14.5 |
| Its servers' CPU | 86, 81, 77 | 105, 118, 112 | 77, 69, 62 | 75, 64, 67 |
| A whole `range` | 4.0, 3.7, 4.0 | 4.2, 4.0, 4.2 | 3.9, 4.1, 3.8 | 3.6, 3.0, 4.2 |
| `export` | 2.7, 2.4, 2.5 | 2.4, 2.5, 2.4 | 2.1, 2.2, 2.1 | 2.0, 1.8, 2.0 |
| `audit --full` | 1.6, 1.5, 1.6 | 1.9, 2.3, 2.1 | 1.3, 1.4, 1.4 | 2.0, 1.3, 2.0 |

At first the worst were `import`, at 1.4 times the CPU, and appends, whose acknowledgement p99 was about 4 s in two runs of three.
Both are gone, though many changes lie between the two rounds and we did not find out which cured them. Today a write is
cheaper in 35 turns of 36 and level in one, typically by a fifth.

That left `audit --full` 1.4 times as slow as v0.1.0's, and the disk's peak a tenth to three tenths higher. An audit waited for the disk once for each
page's values, and now reads those of a whole reply together. The WAL held up to a minute of batches that the store already had, and is now trimmed as soon as
logging the unsealed ones again costs an eighth of it. In turns, on four cores of a busy machine:

| | v0.1.0 | Now |
|---|--:|--:|
| `audit --full`, s | 3.0, 2.6, 2.6 | 1.5, 1.4, 1.6 |
| Disk peak with the registry's mix, MB | 449, 449, 449 | 270, 276, 276 |
| With values of 4 KB | 1,381, 1,183, 1,157 | 914, 925, 919 |
| With values of up to 1 MiB | 1,556, 1,476, 1,657 | **1,631**, 1,431, **1,704** |

With the largest values it is level, since the log may keep the window's rows after they are folded.
