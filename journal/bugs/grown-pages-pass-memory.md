# When pages grow for want of shard numbers, nodes pass their memory budget by more and more
State: fixed
Kind: broken promise
Found by: an independent tester of the store (a model)

**How it showed.** Nodes of 128 MiB with one shard of four slots took every put of 50,000 long keys, and reached 215 MiB.

**Cause.** `Node.weigh` counted 320 bytes for a page of any size, while whatever works on a page holds a few copies of it. A batch read 64 pages at once, and so could each of several reads: with 30,000 records, reads alone took a node from 134 to 218 MiB.

**Fix.** The store notes the size of each page over 64 KiB. The weighing counts three copies of the largest for each core, and one more, so puts are refused with `memory_full` in time.
A batch takes large pages a megabyte at a time, into buffers made once. Reads of them share the read path's memory, and a page larger than that path's cache is not kept.
The script's nodes now stop at 25,000 to 30,000 records, and peaked at 125 MiB. With short keys, or four such shards, the peak under writes, reads, a restart and a wipe was 131 MiB.

**Options.** A shard's totals cannot give a page's size, since they include values, and a page may have three times the mean. Two copies for each core, with buffers that grew by appending, let four shards reach 145 MiB.

**Cost.** Puts are refused once one page has about 8 MiB for each 128 MiB of budget, and sooner with several such shards. While a node has a page over 700 KiB, fewer of its reads run at once, in any shard.

**Test.** `TestLargePagesCountAgainstTheLimit`, `TestTheLargestPageIsKnownAsItGrowsAndShrinks`, `TestABatchReadsFewLargePagesAtOnce` and `TestReadsOfLargePagesShareTheirMemory`. The tester's script and its control pass.

## It came back

On bcc03b26 the script [reached 143 MiB](three-old-scripts-fail-at-times.md), and on c0919c51 the same load reached 150. The live heap went from 21 to 103 MB within one batch, with pages of 8 MB. The count of three copies was wrong:

| In the heap's profile, with garbage | MB | Why |
|---|--:|---|
| Read buffers | 52 | A page is read a megabyte at a time. Each read that did not fit made a new buffer, large enough for all so far, while those still used the old ones |
| Room for leaves | 14 | It went by the shortest possible entry, so with long keys each hasher took almost another copy |

**Fix.** Read buffers are now chunks that fit their reads, and leaves get their room 64 KiB of entries at a time. The script's peaks were then 125, 122 and 126 MiB.

**Was it a regression?** We did not bisect it. The program has grown from 29 to 33 MB since b9282241, and all of it was resident, which takes 4 MiB of the margin.
We left the 28 MiB that are set aside for it: a node at the collector's limit has 119 MiB resident, and a lower limit would make the smallest nodes short sooner.

**Tests.** `TestABatchTakesThreeCopiesOfALargePage`. **Cost.** Speed is not measured.

## It came back again

A node still passed its budget at times, also on an idle machine. In 13 runs of the script on four commits up to 70bfc57c, the fullest node had 121 to 127 MiB in ten, and 132, 139 and 145 in the others.
The script allows a tenth more, so it failed once. That run and the one with 132 MiB had eight cores of an idle machine. Each time it was one node of the three, with 32,000 to 33,300 records.

No profile of such a peak was taken, and no fix has been tried. One guess is that the copies of one page, each of about 8 MiB, are made between two collections, while the margin for that is 8 MiB in all.
Counting more copies would refuse puts that are taken today, so a profile should come first.

## A profile

The room for the program is now [measured](../memory.md#the-least-budgets-margin), which leaves 8 MiB more. One peak of 124 MiB had a page of about 9 MB, which had passed its limit within one batch: 13 MB of read buffers, two gathered copies,
and an edited one that had outgrown its room and been made again. That last now gets its size at once. The other three are more than the three copies that are counted.

## The fix

Profiles at each new peak of the live heap, with a reader on each node, showed five causes.

| Cause | Fix | Test |
|---|---|---|
| A batch held four copies: as read, put together, with the batches that were not stored yet, and edited | The last two change the page in its own memory, so there are two | `TestABatchTakesThreeCopiesOfALargePage` |
| Each hasher that had ever had a large page kept a buffer for it. Reads that ran one at a time held 26 MB so | Only the last such buffer is kept, and only until the next collection | `TestNoCopyOfALargePageOutlastsItsUse` |
| The window counted only new pages, so writes under way took a page of 8.5 MiB to 12 | It also counts what they add to the largest page, which now ends at 9 MiB | `TestWritesUnderWayTakeALargePageLittlePastItsLimit` |
| The collector sees a buffer only once it is made, and one of 12 MiB is more than the margin of 8 | Its limit leaves room for the largest page | `TestGrownPagesKeepToTheBudget` |
| The scrub took its copies beside those of a read | Both wait for one claim on [the account](../one-account.md) | The same |

| Program | The fullest node of each run, MiB of 128 |
|---|---|
| Before | **130**, 117, 116 |
| With the first and the last two fixes | 120, 122, 124, and with profiles being taken 127, 121, 127, 124 |
| With all five | 107, 106, 108, 108, 108, 112 |

We had expected the first fix to be enough. It halved a batch's copies and left the peak where it was.

**Cost.** The limit for puts is the same, but fewer of them get in past it: about 14,000 records in place of 16,000 here. Near that limit a node takes fewer writes at once, deletes included.
