# A write whose page is not in memory

On a [dense node](dense.md) a page is written once in ten seconds, so no cache helps, and each of a write's three replicas reads
the page's head, merges it with its pending rows and hashes it. That was over a third of all CPU time. Figures are us for one sealed
write over its three replicas, from profiles of three 8-core machines under the steady load, unless they say otherwise. Those cores are
about 1.7 times slower than a quiet one, and each profile is one run of 20 s. Other parts of the node changed between them too, which the latencies include.

## The roofline

| Step | For one replica | Over three |
|---|---|--:|
| One direct read of 10 KB, 64 in a call | 4 to 5.5 us in a C program on these machines | 14 |
| Bringing it from memory, and its checksum | 9 KB at 9 GB/s, and at 20 | 4.5 |
| The leaves that 7 pending rows and the write have changed | 24 cells of two blocks | 3.5 |
| The tree | 89 nodes at 18 ns | 4.8 |
| Finding the block, the pending rows and the digest | About ten waits for memory | 3 |

That is 30, and folds add about 7. The disk has its own limit, which a C program found by reading 2 GB at random:

| Reads a second, and us of CPU for each, in a quiet minute | Into pages of 4 KB | Into huge pages |
|---|--:|--:|
| 512 bytes, 32 in a call | 65,000; 5.0 | 60,000; 5.8 |
| 4.5 KB, 32 | 54,000; 6.0 | 56,000; 5.7 |
| 9.5 KB, 32 | 44,000; 7.3 | 62,000; 5.4 |
| 9.5 KB, 128 | 53,000; 5.2 | **96,000; 4.0** |
| 32 KB, 32 | 28,000; 9.4 | 41,000; 6.6 |

A node needs 52,000 a second at the target's rate. So in small pages the disk was full. On busy hosts, the three servers' disks gave 68,000 to 73,000
reads of 9.5 KB into huge pages, and 77,000 to 112,000 of 512 bytes: about 10 us for a request and 0.4 for each KB.

## What was changed

| Change | Why | Its gain |
|---|---|---|
| A head is passed on in stretches between its pending rows | Each of its 90 rows was an item in three lists. Folds copy stretches of values too | With the next row, the store alone went from 43 to 26 us for one replica, in two runs of slightly different size |
| A page is known by the sum of its leaves | Its tree was hashed before the edit as well, only to check it. Eight bytes a page say that these leaves gave that digest | Half of the tree hashing |
| Each page passes all stages before the next begins | A group went through a megabyte of buffers stage by stage | Editing and copying, from 13 to 8 |
| Pending rows stay where they arrive, under a sorted index | Buckets were copied as they grew and scanned whole, and their many sizes left 140 MB of holes in the heap | 91 bytes a row in place of 110 and the holes |
| Buffers are lent from one stretch of huge pages | The table above. The disk's ring has 256 descriptors, and a fold's read of 1 MiB took them all | With the next two rows, read p99 fell from 47 ms to 28, and acknowledgement p99 from 2.8 s or more to 2.5 |
| A cold lookup reads the head, and then one value if it needs to | Values are three quarters of a block | |
| The pages that every batch writes are admitted, and keep a floor | The rule admitted only what was missed twice in 20 ms, and a squeeze left no page at all. A popular key has hundreds of pending rows | Merging pending rows, from 11 to 2.7 |
| A read of an old epoch gets one page and 256 digests | It replayed 4,096 slots from steps that took 110 MB, and did not fit even so | From 11 to 3, and 35 MB/s less garbage on each node |
| Groups of 64 reads, four groups at a time | Fewer calls | The kernel, from 22 to 18 |

For an old epoch, memory keeps a trail: for each step the pages that it split or merged, and where each run of 256 slots lies in its
record. The digests then take one small read for each step since the last whole list, about nine, in the same call as the pages. At low rates
a step's digests are short and stay in memory. Storing the steps a second time, by slot, would have made it one read, for an estimated gain of 1.5.

## Not built

| Idea | Why not |
|---|---|
| Reading 4 KB or less for a write | A write needs all the leaves, and the neighbours of every pending row, which lie all over the page. To keep those in memory doubles a pending row, and so the folds. That gives back all the bytes, and saves no request |
| Keeping inner nodes | An insert or a delete changes the tree's shape, and three writes in four are one |
| Reading as writes arrive | Only the primary hears of them early, and an epoch's heads are 900 MB. Batches close all through the epoch, and the disk is in use nearly all the time |
| A lower priority for bulk reads | Only the idle class has any effect, and another user of the disk could then starve the writes |
| More pending rows | Each one a page costs a write about 2, and folds cost 80 divided by their number. The sum is flat from 5 to 8, so the collector gets the memory |

## Wrong guesses

- *Bytes read were the cost.* Requests and their descriptors were.
- *Two groups at a time keep the disk busy.* A small read's p90 fell from 3.3 ms to 1.6, but the disk idled while threads woke, and the slowest node fell behind.
- *The index of pending rows made their order free.* The reader still sorted them, which for popular keys cost more than the scan it replaced.
