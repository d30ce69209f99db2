# Leads that nobody has followed

Testers noted these while they tried 17d23150. None was shown to be a bug: each was seen once, or only suspected from the code. Later fixes may have ended some.

## Slow links and clocks

| Lead | Evidence |
|---|---|
| Reads can outlast their 10 s when the client's link is full | At 114 kB/s, 155 reads took over 10.5 s, and some 30 s. They may have been waiting for a turn, which the manual allows |
| A node behind a slow link may keep its shards | Once, at 0.8 s each way, one led three shards for 70 s while `status` called it unreachable. At 0.7, 0.9 and 1.2 s it lost them |
| Nodes may stay with a home sealer that has grown slow | Once, at 0.6 s each way and on crowded cores, 13 of 70 transactions were refused. Five more runs were far milder |
| A node that is only far away is told to open its ports | Seen from 0.8 s each way. It should then lose its replicas after five minutes |
| A client whose clock is 30 s out has its first writes fail as `no_root` | Seen with the commands, and with a negative `WritePatience` |
| An appeal cannot reach a backup that is over 0.3 s away | `appealDialTimeout` gives TCP and TLS one second together |
| A slow leader may make `--at` a few seconds wrong | It has the cause of [a known bug](bugs/at-gives-a-root-from-the-future.md). The recorder should compare with the roots that clients saw, and not only with their dates |
| The recorder can miss a slow read | A record that was altered to have one of 12 s passed on one seed, and failed on another |

Nobody tried wrong clocks on nodes and archives, a step of a running process's clock, wrong clocks on most sealers during faults, archives behind narrow links, or the TypeScript client's retry budget on slow links.

## Clients

| Lead | Evidence |
|---|---|
| `delete --prefix` may miss an acknowledged record if every node in reach is late | It assumed what `deleteRange` did, but missed none in 68 calls |
| A killed `delete --prefix` may delete a record that is then imported again | Its deletes depend only on the value, and stay valid for 8 s or more |
| A saved step may lack `net_only` when it is printed after a kill | `showStep` went by the flags of the run that prints it, which may differ in `--check-history` |
| The C library takes a field twice, in any letter case, and the last one wins | A request with `"epoch":3,"EPOCH":null` was answered at the latest epoch. It also ignores `max_bytes` beside `signed_root` |
| A new TypeScript client may not wait for an only seed that has just woken from a pause | It failed once as `stale` |

Nobody tried a browser, the status page, or a wrong clock in the Go library.

## Archives and recovery

| Lead | Evidence |
|---|---|
| Just after a recovery, a witnessed `put` may be sealed and still say to do it again | A `get` failed so, just before the witness had the new log |
| `remove` may take the only archive with a bucket without a warning | By the code, if an archive with a folder has the same epochs |
| A longer retention may delete a removed archive's oldest run | Adding an archive did that, by the same path |
| An archive may back up to its own disk | A folder that was copied before `set-bucket` has no `bucket.json` |
| Something may act on an archive's "nothing backed up yet" | It reports that for a few seconds after each restart. Look at `othersHaveBackedUp`, `ready` and the alerts |

Nobody tried these:

- `restore --fill-from` with seams among versions, and power cuts of an archive with a real bucket.
- Witnesses in TypeScript and C, and a recovery after an upgrade from 4e21f80 or bcc03b26.

## Recovery, after its fixes

These earlier leads were run once each, on real processes.

| Lead | Outcome |
|---|---|
| A quiet range's uploads during a planned recovery | No write was lost |
| `retain --disk` with a busy and a quiet range | The budget cut the retention short, and all 40 runs of `verify-export` found a whole epoch |
| The drill's step 3 on machines whose sealers had lost `data/` or their folders, or that had lost their nodes | `serve` refused each |
| A base from within a `restore` (`keptPrefixes`) | `init` says to run `keep-history`, which refuses. Running `restore` again mends it |
| One ceremony for two registries | [A bug](bugs/twin-registry-deletes-the-backup.md) |
| A large charter | With 100,000 revocations, three idle sealers took 120 ticks in 20 s, from 96. The recovery worked. A million were not tried |
| `issued/` | It is copied, and `revoke` knows the earlier names |
| `join` in a removed node's folder | [A bug](bugs/removed-node-says-it-has-joined.md) |

| New lead | Evidence |
|---|---|
| `credential list` omits the first founders after a recovery | Their credentials lie beside the old config, and not in `issued/`. They stay valid |
| A node that was removed before it first ran may wait for ever under `serve` | It waited for the opening key for all of 30 s. `watchStanding` starts only after that |
| An unused invitation from before a recovery fails slowly, and says that it may still take effect | Seen once, with new sealers at the old addresses |
| Dismissed keys may stop a node that has just lost its folder | It knows of no dismissal until its first notice. Posts every 0.15 s did not hit that moment |
| `init --from` that is killed as it ends may refuse its own finished folder as not empty | By the code. None of 22 kills hit that moment |

## The clients and copies

- Two outputs of `range --json` in one pipe hide each other's cut, if the first lacks `starts_range` and has its last line. Counting in order would refuse sorted output.
- A watch's file without changes must be imported too, since its state does not say that it had none.
- The model of copies has no way by files, and no change from one way to another. Three bugs were found there by hand.
- A piped watch of release 17d23150 cannot read the confirmations of today's `import`. The copy stayed exact, but the next run repeated its steps and waited a minute.
- A publisher's config lacks a prefix that is kept later, so its `delete --prefix` there took 19 s in place of 2 s.
- The other scripted tests of TypeScript's publisher go by real time, and need a statement that is at most 10 s old.

## Holds, buckets and volunteers

These come from later changes, and were only read.

- A block of roots that is unreadable for a while makes a recovery's plan say that the backup lacks those roots, with no word that this may pass.
- `PutCharter` deletes an unreadable charter whatever its epoch.
- While one of three own machines is drained or replaced, `--domain-per-host` volunteers become keepers, and roots stop if many then leave.
- Nobody tried deletes for a whole hour beside a hold that has filled memory, or measured what storing each cut at once costs quiet nodes.

## Archives, after their fixes

- After `remove --force` and a purge, the first of two new archives for ranges deleted the removed one's run, which was the last whole backup. The second range's due epochs went with it. The manual says that `--force` gives the backup up, but `retain` did not warn, and asks nothing while there is no archive.
- By the code, a longer retention and an archive's lost disk both count as a purge. Each then deletes in left buckets, and a removed archive's oldest run if nobody has its keys.
- `serve` starts the old copy of a moved archive again every 14 s. In its 4 s it stores new runs under the archive's name, and replaced one of the real archive's. Nothing was lost. Its reports might end a hold that the real one needs.
- A new archive that was added just after others died began to copy from the bucket only 60 s later, and said `ready` before it had done so.
- An archive that has borrowed a range's run reports that run's epochs for all its keys, until it has tried them. One such archive spent 95 s on epochs that no run had for its other keys.
- `retain` asks nothing if its errors go to a pipe, as with `2>&1 | tee`.
- A purge does not reach a bucket that only removed archives have used, and nothing says so.
- Under format 4 the ledger keeps no earlier retention, so an archive may miss the one that `retain` passes through.

## Archives, with their file of heads

- The file counts against `retain --disk`, and twice while a volume is copied. For 100,000 records of 40 bytes it had 2.3 times their bytes, so a budget of six times such records may be passed by more than before. That was not run.
- It does not shrink after a bulk delete, and keeps deleted keys, until its volume ends. A purge did remove it.
- A table that cannot be opened for a compaction, as with `EACCES`, is still found only by a read or the scrub. One that cannot be read [is found at once](bugs/unreadable-table-stalls-an-archive.md).

## Overload, after its fixes

The runs are single pairs on two cores of a busy machine.

- A shard that turned hot during a bulk import got its caches after 2.7 s, against 0.2 s with 17d23150. That is the wait of an epoch on full machines. Of 15,000 reads a second, about 9,100 were then answered, against 11,700.
- Beside a bulk import, 3% of 1,500 ordinary reads a second were late, against 1%. None failed. The machine's load differed, so this needs a quiet one.
- A pressed node asks for caches only from 1,000 reads a second for each core that it believes it has. Nobody tried a node that gets far fewer cores than that, or reads that cost a millisecond each.
- After a killed import, a watch's file with a single change waited a minute, and said that a key had several lines.

## Shedding, watches and retired sealers

- On three nodes that were short of CPU, a leader with one core shed a heavy publisher though it was mostly idle. Of 6,200 transactions of 40 shards, 1,781 landed, and 2,646 with the sealers of 17d23150. That was one run of each, on a crowded machine. The nodes' own backlog counts against the leader's limit, and parts that they have already taken are shed too.
- A node that cannot prove 256 spans in 7 s answers `overloaded`, and asks for fewer. The clients never ask for fewer, and after that code they do not go shard by shard. A cold archive with a far bucket may so keep a watch from its first step.
- The file `expelled` names no key, and nothing removes it. An old sealer that wrote it after its successor had joined in the same folder would make `ready` advise deleting the successor. In five tries the old one ended by another path, which writes no file.
- A node that ends with `ErrRemoved`, or as the earlier of two copies, writes no such file either. A removed node did write it in two tries.
- With 92 small shards on three nodes and a window of 70 beats, `ready` took 55 to 69 s after a wipe that made most epochs scarce. Cuts are copied one at a time. That was not compared with 17d23150.
- A page that rots after the first of a series of scarce cuts has read it passes for whole in the later ones, until a scrub or a read finds it. That is by the code, and no proof can be wrong for it.

## Tests that failed on a starved machine

These failed once in a whole run of the tests, at a load of about 500 on 32 cores. None was changed for it.

- `TestARollingUpgradeAndARollbackUnderLoad`: a new archive stayed 61 epochs behind for the two minutes that `ready` waited, and logged nothing. That is how long it had run, so it may have stored no epoch after its first. It passed twice at a load of 130. A real stall is not ruled out.
- `TestArchivesKeepEveryEpochThroughTheirFaults` was ended after its two minutes. The same command took 54 to 56 s in three runs at a load of about 100, and 53 s with 17d23150.

These failed once in another whole run, at a load of about 230, and were not traced or changed.

- `TestACrowdOfConnectionsTakesTurns` had one request of 3,600 cut off.
- In js/test/refusals.test.js, a shard with two paused members refused after 11 and 15 beats, where ten are allowed. The TypeScript client's turns for retries had just changed, so that may be a real delay.
- A test of the root log in js/test/cluster.test.js goes by the real clock.

## From running the earlier bugs' scripts again

At 06f703a5, 87 of the 89 scripts for lost data and wrong answers that had been fixed earlier behaved, on a busy machine. One more failed to set up, and behaved when it was run again.

- The script of [a missing table](bugs/lost-table-costs-a-whole-volume.md) showed its bug in three runs of three, and in two of two with 17d23150. An archive with one core and 160 MB lacked one table of its index, and proved none of 32 records 8 s after its start. With that table zeroed it proved 23. The index is pulled again from the objects, so it may only have needed longer. Nobody has waited to see.
- A second `recovery-key appoint` straight after the first exits with 4, and says that another sealer is being replaced or added. That was not compared with 17d23150.

## From testing the rushed start and the one delay

- In the planner's model, a node of 17d23150 that sets its bit `Behind` for two epochs loses all its large shards, since that counts as a delay of 3 s. It used to keep them through four. That could move many primaries while the sealers are upgraded and loaded nodes are not. A real upgrade at 750 writes a second for each core, with 12 shards, made no write late.
- `SearchedInVain` is one flag for all shards. While one shard stays busy, a read of another whose holders have all changed asks no other nodes in its later rounds, and depends on the seeds' turn and a new map. That was only read.

## Reads beside full nodes

- A TypeScript `range` beside full nodes failed with `unavailable` in three of four tries, once after only 0.6 s. Two of those were on the nodes of d1e90294. The Go client's ranges all passed.
- Beside a flood, 28 to 29% of curl's reads were refused, against 12% with d1e90294. Nodes now refuse what they kept waiting, and curl sits out no pause.
- A referral names the members when the owner and its neighbours are dead, and busy members refuse. The cache could fetch that page itself.
- Nobody has tried referrals behind a CDN, or while a cached shard splits.

## Transactions past the nodes' peak

- Three one-core nodes seal all of 15,000 keys of transactions a second, but only 7,700 to 10,500 of 22,000 or 30,000. Release 17d23150 sealed 7,800 to 9,400 in turns with those four runs, so the loss is old. A key then costs the nodes twice as much.
- A round takes shards with kept writes first. If those fill it, a last call may leave the same plain writes again and again. That was only read.

## From the full size

- Seven to twelve seconds after a power cut, five nodes warned that neither a holder nor an archive gave some shard's last sealed cut, for eight shards. The holders were presumably still starting, and every shard came back. Would a node with an archive for those keys have begun a needless rescue?
- Under overload, two primaries lost a shard for failing to offer the recorder's transactions. Both were honest.
- After a restart of all machines with no load, about a hundred shards lacked a third copy for a minute, and eight still did after 100 s.
- A sealer that had been away for a minute logged that it fetched roots "that were damaged or missing". They were only new.
- On a busy machine, four publishers' mixed overload with paused sealers sealed only 500 to 1,200 of 16,000 transaction keys a second. The release was not compared.
