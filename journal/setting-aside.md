# Setting the store aside

## The problem

The [first design](failed-reads.md) let a store run without the bytes that it could not read, and write beside them. The store has no manifest, so a start infers
its state from the files that it can read. A repair stores only how its version differs from the rows that it sees. When hidden bytes came back, two histories were mixed in one folder.

About 25 fixes each made one mixture safe: voids, retractions, blind pages, trust, exposed steps and drawn numbers. But any subset of sectors can come back, and each fix bred the next bug.
Six that lose a copy were open, with a seventh that the fixes had caused: one unread log made a node copy whole shards into memory.

## The options

| Option | Verdict |
|---|---|
| Go on making mixtures safe | The seeded test failed at 1 seed of 12,000, and reading the code found five more ways. Nothing suggested an end |
| End the process and copy everything from peers, as FoundationDB does | Safe with one bad disk. It copies the whole store, and loses data if the same outage meets all three members |
| Move the store away and start empty | As safe as what was chosen, but it needs room for the store twice. An empty store also cannot replay a batch that only the WAL has |
| Set one shard aside | Impossible, since all shards share two logs |
| Take zeros for a failed read in place, as TigerBeetle does | It works there because every block is named by its checksum. Here a row that returns changes what other rows mean |
| **Link everything into another folder, and make the loss permanent** | Chosen. It costs one link for each file and a copy of each bad one, and the rest is ordinary repair |

The [manual](../docs/store.md#reads-that-fail) has the rules. Every failure was first given 4 minutes, since an outage of one minute on all members would otherwise have cost the proof window.
That [kept a node down for one bad sector](bugs/bad-sector-keeps-a-node-down.md), so the long wait is now only for a disk that fails most reads.

## What was learned in building it

- **A folder must be able to refill the store.** If all members start into the failure, the sealed cut is only in their WALs, and no source has it. Without the refill every such run hung.
  A replica whose repairs keep failing now makes its newest stored version whole, page by page from either folder, and replays the WAL on that.
- **The folder lies inside `pages`.** The prototype had it beside that, where links fail if `pages` is a volume of its own.
- **Opening the folder for each request was too slow to keep.** A start reads every index and both logs. It now stays open for 30 s after its last use, with a sixteenth of the store's caches.
  Once a second the node repeats one read that the opening missed, and opens it anew if that succeeds.
- **Giving up one file for each try takes a start for each file.** One pass with zeros for failed reads now finds them all.
- **A file that fails again becomes an empty file**, and is unlinked only if that fails too. Otherwise the log would use its name again, and a fault that goes with the name would never end.
- **A folder is renamed twice.** Between the renames a start goes on from the same folder. Otherwise each start that failed half-way would add one.
- **A deleted file is not waited for.** Under the first rules a repair's write used to put a deleted log back from its open handle. Repairs now stop at the failed read, so the probe does it.
- **Only the first wait is long.** A repair stops at its first failed read, so several bad files of one shard were found one after another, at 4 minutes each.
- **A former holder cannot be required to be whole.** Nothing repairs it, and an older pin keeps it listed, so its folder stayed for good.
- **One good probe must not end the wait.** With sectors that fail nine reads in ten, [it began again every few seconds](bugs/marginal-sectors-are-never-set-aside.md).
- **A probe must read as the start does**, or [the node restarts for ever](bugs/bad-wal-sector-restarts-for-ever.md). Faults that fail a whole file by its name had hidden both.
  The simulation now fails stretches of bytes, under any link.
- **The prototype dropped a safeguard that is still needed.** A block that reads wrong once must not vouch for its own replacement, although no read failed.
- **On a full disk the folder and the repair wait for each other**, since the links keep every file that a fold lets go. The sealers now say how many copies each shard's scarcest pin has, so that a shard's tables can go early.

## What was measured

The script that showed the memory bug ran on real processes: one shard of 290 MiB, `--memory 128MiB`, and `EIO` on the newest log.

| | Before | Now |
|---|---|---|
| Most memory resident | 201 MiB | 111 MiB |
| Growth of the store | 137 MiB | None |
| Whole again after | About 4 minutes | 258 s, of which 240 are the wait |

The figures from before are those in [that bug's file](bugs/one-unread-log-copies-whole-shards.md). A store of 100 GB was not tried. By estimate it takes 12,000 links, and one read of all its values.

## Reads that come and go

Seed 2000626 of `TestSeedsWithMerges` at 916af1d7 said that a node had lost data which no fault took. Half of its reads had failed for over ten seconds, so it had set its store aside
and given up parts of many files. The seed's check came a second later, and opened the store without the folder. All six shards loaded from that folder, at batches no older than the store's.
So nothing was lost. The check asked for what setting aside gives up on purpose: that the store's own files stay whole.

| Option | Verdict |
|---|---|
| Repeat a failed read many times before taking zeros for it | A bad sector can take seconds for each try, and no count tells it from a failure that passes a moment later |
| Count a node that has a folder as harmed | That would end the check just where a loss is likeliest |
| **Have the check refill the store from its folders, as a node does whose peers are gone** | Chosen. It still uses one disk alone |

The check now also requires the last batch that the store or any folder has. Before, a shard that had gone back, or had gone from the store altogether, passed.
`TestStoresThatAreSetAsideForReadsThatComeAndGoLoseNothing` reaches this state on purpose, and fails if `Refill` does nothing.

The price of such a disk is a repair of much of its store. The sample that chooses the wait is taken anew at each probe, so one that fails somewhat more than half of its reads gets the short wait too.

## Which errors count

The list was `EIO`, `EBADMSG`, `ENODATA` and `EILSEQ`, and `ETIMEDOUT`, `ENOLINK`, `EREMOTEIO` and `EUCLEAN` each ended the start. No such list is ever complete. Now every error of the system
counts, in opening a file and asking its size too, unless it is about the process or the name: a shortage, a full disk, a permission or a wrong path. A wrong guess on this side costs only a wait and a folder.

A file that the file system cannot even link or unlink keeps the node waiting, with that error in its log. Renaming the whole folder would get round it, but not for a folder that is a mount point.

## Folders of release b9282241

They may have voids, retractions and exposed steps. A start turns a void into the deletions that it stands for, applies a retraction, and has the tables folded. That needs no room on the disk,
and no reader knows of either record.

The prototype took the copy of a shard with the highest number for the current one. That would have deleted a whole copy for an unfinished repair with a drawn number, so the old rule stays.

Seven folders that the release wrote are a fixture. Once, 3,000 more were written by its seeded test, and each version that it found whole in them was whole here: on a full disk, between folds, and without the old log.

## The shorter waits

A running node waits only 5 s for a file that was deleted or cut short, and for any that fails while a folder is set aside. A start that cannot read its WAL waits for 10 s, and then runs
without that part. It keeps the file as it would a folder, and starts again if the read succeeds. A node that cannot read the upper half of a split exits, and replays the split.

## Files that go while a node runs

A node writes its WAL anew, and puts back a deleted file that its store is writing. If such a file or a whole folder goes, it exits, and is repaired after the next start. The scrub finds the rest.

## The steps in full

1. **The node waits for 5 s, or for 4 minutes while most reads of a sample of its files fail.** A starting node stays down, and `/readyz` says why. In a running node, the folds and repairs that need the sector wait, and
   other shards go on until pending rows fill their memory. If the read succeeds meanwhile, nothing is lost. Only a minute without failures ends the wait.
2. **It sets the store aside.** A running node first exits, and `serve` starts it again. The start hard-links every file into `data/pages/aside/1`,
   and replaces the table with a copy that has zeros for the sector.
3. **It repairs that damage**, from its peers or from the folder, in which the sector may have come back. Peers can repair from the folder too.
   The node checks all its values and pins, and does not count as a copy of earlier epochs of the window. Reads of those fall back on the folder. They are refused only while no holder can read the page.
4. **It deletes the folder** once its shards and pins are whole, a window has passed, and the registry has two healthy members of every shard and a copy of every pin.
   A shard that has left the node need not be whole there, if its pins have two copies. If the folder stays, repair or `unpin` whatever `shardroot status` shows to be lost.

The links keep old files from being freed. So a node with under 160 MiB to spare deletes a shard's files from the folder early, once two members
hold that shard, and its pins and its window have two copies. On a file system without hard links, or without room for them, the store cannot be set aside, and the node goes on waiting.
