# After many splits the upgrade from v0.1.0 needs several times the store's size free
State: open
Kind: broken promise
Found by: an independent tester of the commands' fixes

**How it showed.** A node with 742 MiB of data, a pin from before 80 splits, and 1,172 MiB free refused every start, and asked for 3,167 MiB. It loses nothing, and v0.1.0 can still start on it.

**Cause.** The halves of a split shared their rows in v0.1.0. The conversion gives each shard its own copy of every range that it had at a kept epoch.

**What is left.** [The first case](upgrade-needs-more-room.md) was cured by deleting dead tables first. In this one the result itself does not fit, so no order of converting and freeing helps.
The steps of one run, with 742 MiB of old data, add up to 2,553 MiB:

| Records | MiB |
|---|--:|
| Of the shards as they are now | 671 |
| That the first shard had at the pin, and has given away since | 652 |
| That later halves had within the window, and have given away since | 1,230 |

These ways were worked out, and the last was built:

| Way | Why not |
|---|---|
| Leave out the ranges that a shard no longer has | All the replicas would, so the pin and those epochs of the window would be lost |
| Leave out only the window's | The case would fit. But it breaks a promise silently, to spare the operator a wait of five minutes that has the same effect |
| Read a range that has split off from the shard that has it now | That shard's folds, splits and departure would all have to respect another's pins, and a mistake loses them on every replica alike |
| Give both shards hard links to the same tables | Each stays its own, and the result fits. But the next folds part them again, so the node would fill its disk after the upgrade, when v0.1.0 can no longer start on it |

**The attempt.** A prototype wrote each row once, and gave every shard a hard link to the tables of its ranges, each with an index of its own at the file's end. That needs no new format.
Folds left alone the tables that only a pin needs. All shards passed the conversion's check, and the pin could be read. It converted with ample room, and did not yet free as it went or resume.
Three nodes had the tester's data in about 100 shards and a window of 30 epochs. Their disks were then cut down, and they were sent 1 MB a second of overwrites. One run a row, in MiB on the first node:

| Old data | Converted | Disk | Afterwards |
|--:|--:|--:|---|
| 728 | 728 | 1,897, as promised | That node was full within a minute, and stayed so until `unpin`. The other two reached 1,395 |
| 741 | 742 | 1,289, like a store beside which 1 GiB is little | All three were full within a minute, and no shard had a quorum until `unpin`. One was still full 50 s after that |

A fold of a shared table takes room and frees none, so the store's reserve no longer gets rid of its garbage. With ample disks the nodes settled at about 1,610 MiB, and at 880 after `unpin`.
So the links turn a refusal that touches nothing into an outage with no way back, and the prototype was dropped.

That is the heart of it: today's store needs twice the room for a pin from before a split, upgraded or not. No conversion can keep the promise until a shard can read another's rows.

The figures above bound every order of work. The result must have 2,553 MiB, and the old store with the promised room has 742 + 1,172 = 1,914.
To keep the old store for the past epochs, and convert only the present ones, would fit this case with 671. But that takes a second copy of any store, so it fails from about 1.3 GiB on, and nodes would have to prove reads from the old format.

**Test.** `TestKnownAnUpgradeAfterSplitsNeedsLittleRoom`, which shows it every time. It splits a pinned store of 16 MB into 16 shards with the real v0.1.0, and gives it the promised room at a thousandth of the size.

**In format 6.** The conversion of a store is the same, and so is the bound. A pin from before the splits alone doubles a store, so links to shared tables could not keep the promise above about 1.3 GiB even if no fold parted them.
The refusal now says that nothing was changed, and names the two ways on.

**Where the room goes.** A smaller case was measured again: 143 MiB of values, a pin, and then 45 s of small writes that split 16 shards into about 100. Each row is one run, on the first of three nodes, without its 44 MiB of the opening key.

| Store | MiB |
|---|--:|
| v0.1.0's | 170 |
| The records of each converted shard's largest version, added up | 601 |
| Converted on an ample disk, of which about half is a log that is freed lazily | 971, and at most 1,075 meanwhile |
| Converted on a disk of 1,000 MiB | 699, and at most 801 meanwhile |
| The first of those, once the window had passed, with the pin | 364 |
| **Today's program under the same load, with no upgrade** (it made 120 shards) | **967** |

So the conversion needs about 100 MiB beyond its result, and that result is what today's store takes for the same history. A shard's rows are copied once, and not for each epoch.
The factor is that of the splits: each generation of them adds half of the records again, for as long as the window or a pin has an epoch from before it. Here that is 3.5 times the old store within the window, and 2.1 times for the pin alone.
No change to the conversion can lower it. That takes a store in which one shard reads another's rows.

Disks of 400 and 600 MiB were refused with nothing changed. Those of 700 and 800 MiB had room for the records alone, so the node only warned that it wanted 1,495 MiB free, and then ran out of room. By then v0.1.0 refuses the folder, and the disk must be enlarged.

**The refusal now comes first.** A store of 15 MiB whose shards came to 38 was accepted with 24 MiB free, and ran out of room with up to 32. So both cases needed about a third more than their records.
A conversion that makes a store larger is now refused, with nothing changed, unless there is room for half as much again. That never asks for more than the figure that the node logs.
The bug stays open, since the room that it needs is the same.
