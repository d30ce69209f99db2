# Journal

Design decisions and bugs, with the options, numbers and wrong guesses that the manual leaves out.
The testers named here were models. `scripts/journal-index.sh` writes this page.

## Bugs: open (46)

### Lost data

- [A first copy or a silent shard that takes over half the hold leaves a gap in an only archive](bugs/half-the-hold-leaves-a-gap.md)
- [A recovery from the bucket loses as much as the archive was behind](bugs/lagging-archive-widens-the-loss.md)
- [An import that is run again elsewhere, within a minute, can be overwritten by the first run](bugs/rerun-elsewhere-can-be-overwritten.md)
- [One silent shard freezes the whole backup, so a recovery loses the other shards' later writes](bugs/silent-shard-freezes-the-backup.md)
- [A write that an only archive loses twice costs its shard up to the next full copy](bugs/twice-lost-write-costs-its-shard.md)
- [An old cluster that nothing tells of a recovery acknowledges writes that are lost](bugs/untold-old-cluster-acknowledges.md)

### Wrong answer

- [After roots have stopped, a search by time can give a root that no reader had yet](bugs/at-gives-a-root-from-the-future.md)
- [A copy stays wrong if its state is put back together with its bookmark](bugs/copy-trusts-an-old-bookmark.md)
- [The import of a watch's file that ends before what the copy has leaves a mixture](bugs/earlier-file-mixes-a-copy.md)
- [An import with no bookmark takes a watch's file after a missed one](bugs/file-without-a-bookmark-only-warns.md)

### Security

- [A recovery from a bucket that has lost its newest objects undoes later revocations](bugs/older-bucket-undoes-revocations.md)
- [Purged values stay in an archive while a shard is silent, or while its disk or bucket gives errors](bugs/purge-waits-for-a-fault-to-end.md)
- [A restored archive can serve purged values beside keepers that were removed while cut off](bugs/removed-keepers-give-a-lease.md)

### Broken promise

- [Volunteers who cannot be dialled make some reads and writes late](bugs/absent-volunteers-stall-clients.md)
- [Where the links are the limit, a backfill leaves most shards with two copies](bugs/backfill-floods-narrow-links.md)
- [After machines are lost, writes are late while their shards are copied](bugs/copies-make-acknowledgements-late.md)
- [After a power cut without the sealers, clients cannot read dormant shards](bugs/dormant-shards-unreadable.md)
- [An empty copy of a node, on the wrong machine, stops the real node for good](bugs/empty-copy-evicts-a-node.md)
- [A sealer whose link grows slow keeps leading](bugs/far-leader-keeps-leading.md)
- [A write takes over 5 s when the leading sealer's site is cut off from two distant ones](bugs/far-leaders-site-holds-writes.md)
- [With 400 ms between machines, most transactions are refused though none shares a key](bugs/far-nodes-refuse-transactions.md)
- [One sealer's fast timer can be taken for a step of the clocks](bugs/fast-timer-lists-a-false-step.md)
- [In shards of few slots, plain writes still slow the transactions that share no key with them](bugs/few-slots-slow-other-transactions.md)
- [Where transactions fill all the links, few of them land](bugs/full-links-stop-transactions.md)
- [At the full size, the limits do not return after a power cut everywhere while the load lasts](bugs/full-size-recovers-slowly.md)
- [At the full size, a hot shard's start and its splits delay the writes of other shards](bugs/hot-shard-delays-other-writes.md)
- [A shard that turns hot answers late for seconds, and a flood of its readers can fail](bugs/hot-shard-starts-cold.md)
- [A hot shard that is read at many epochs is not steady](bugs/hot-shard-unsteady-over-epochs.md)
- [An idle watch makes several requests an epoch](bugs/idle-watch-repeats-its-request.md)
- [On a slow uplink, a transaction within the limits is refused](bugs/large-txn-fails-on-a-slow-uplink.md)
- [At the full size, transactions beside a hot shard make the leading sealer and all writes late](bugs/leader-sheds-transactions.md)
- [After a power cut, a lightly loaded node leads nothing for as long as a loaded one](bugs/light-load-waits-for-the-rush.md)
- [With fsyncs of 0.7 to 0.8 s, transactions that share no key are refused as conflicts](bugs/lone-txns-fail-on-slow-disks.md)
- [After one pause of a node, a light Go client's refusals take twice as long](bugs/one-pause-marks-link-slow.md)
- [A node that is out of inodes keeps saying that it has room](bugs/out-of-inodes-flaps.md)
- [A write that an overloaded node has taken can wait 3.7 s for its answer, where it once waited 3](bugs/overload-delays-taken-writes.md)
- [Starved of CPU, nodes and sealers with thousands of shards pass their least budget](bugs/overload-passes-the-least-budget.md)
- [Under a flood of transactions, full nodes seal well under their peak](bugs/overload-wastes-transactions.md)
- [Under overload, reads are answered late, in place of being refused at once](bugs/overloaded-reads-wait-in-the-client.md)
- [A new archive cannot join the pasts that archives for ranges have left in its bucket](bugs/ranges-that-began-apart-are-not-joined.md)
- [Over 1% of reads take more than 25 ms, on cores that are not full](bugs/reads-miss-their-limit.md)
- [A retry in a shard that came back from an archive takes over 96 s](bugs/retry-outlasts-the-bound.md)
- [With slow disks on all nodes, transactions nearly stopped](bugs/slow-disks-starve-transactions.md)
- [One slow machine or disk near the peak got 1% of the writes refused](bugs/slow-machine-gets-writes-refused.md)
- [A keeper that has never had a mark can make the sealers wait for the operator](bugs/unmarked-keeper-needs-the-operator.md)
- [After many splits the upgrade from v0.1.0 needs several times the store's size free](bugs/upgrade-after-splits-needs-more-room.md)

## Bugs: limit (10)

### Wrong answer

- [Copies of most sealers, started while the originals run on unheard, give an epoch two roots](bugs/copied-majority-signs-twice.md)
- [`--at` gives a misdated root if the log in reach shows no step that set the clocks right](bugs/cut-off-node-hides-a-step-back.md)
- [A table file that is cut within its last value seals the fragment](bugs/cut-value-replaces-the-whole.md)
- [Offline, an old config passes the receipt of a lost epoch unmarked](bugs/lost-receipt-passes-offline.md)
- [Two recoveries or first starts that share no backup can give an epoch two roots](bugs/recoveries-that-share-nothing.md)
- [Restored copies of all the disks that had the last epochs, or a false `--lost`, can give an epoch two roots](bugs/restored-copies-sign-again.md)
- [A sealer that was put back with its memory can give an epoch two roots](bugs/sealer-put-back-with-its-memory.md)

### Hang

- [While one machine of three is dead, a restart of a second sealer stops roots until the operator names the dead node](bugs/restart-waits-for-a-dead-machines-node.md)

### Broken promise

- [While no sealer is up, the last epochs may not be provable](bugs/last-epochs-need-a-sealer.md)
- [Clients of 3a833e14, and those that saw a succession which the bucket missed, refuse a recovered registry](bugs/some-clients-refuse-a-recovery.md)

## Bugs: not reproduced (11)

### Broken promise

- [On starved cores an appender that fell behind never recovered](bugs/appender-never-recovers.md)
- [Under overload the sealers held 17 elections in 21 s, and every primary failed over](bugs/elections-under-overload.md)
- [No cache answered for a hot shard within ten seconds](bugs/hot-shard-gets-no-caches.md)
- [Anonymous reads of a hot shard got 11 to 35% of its writes refused](bugs/hot-shard-refuses-writes.md)
- [Kept history had 4 and 8% late writes near its peak, after a change to transactions](bugs/kept-history-late-near-its-peak.md)
- [After three overlapping faults, only one node proved some shards at the latest epoch](bugs/latest-epoch-had-one-prover.md)
- [Roots stopped for 7 to 9 s, once with no fault](bugs/roots-stop-for-seconds.md)
- [A node that was flooded by strangers, and starved of CPU, passed its memory budget by 3 MiB](bugs/starved-node-passes-its-budget.md)
- [A starved node was still recovering 150 s after writes had resumed](bugs/starved-node-stays-recovering.md)
- [After faults, a backlog of transactions took about 30 s to drain](bugs/transaction-backlog-drains-slowly.md)
- [With no fault, some write missed its seal every 10 to 20 s, and took 4.1 to 4.6 s](bugs/write-misses-its-seal.md)

## Bugs: fixed (850)

### Lost data

- [A recovery that was given up wins during the next, and loses all since](bugs/abandoned-recovery-wins-later.md)
- [A lagging archive was not told the present holders of an absorbed shard](bugs/archive-misses-later-holders.md)
- [A returning archive asked only an epoch's former holders, and lost epochs that the present ones had](bugs/archive-never-asks-new-members.md)
- [An archive did not notice that its log had been cut short](bugs/archive-reports-into-a-cut-log.md)
- [An archive reported epochs that it had written to a deleted file](bugs/archive-reports-into-a-deleted-log.md)
- [Two archives with bad bits in neighbouring blocks did not mend](bugs/archives-damaged-in-adjacent-blocks-never-mend.md)
- [Two archives that were removed at once vouched for each other](bugs/archives-removed-together-vouch-for-each-other.md)
- [Every archive stayed at an epoch whose table of shards no sealer had](bugs/archives-stall-without-a-table.md)
- [One wrong byte on each member, in different records of one batch, lost the whole shard](bugs/bad-byte-drops-a-batch.md)
- [One flipped bit in a manifest cost an only archive the whole volume](bugs/bit-in-a-manifest-loses-a-volume.md)
- [One flipped bit in a volume's log dropped reported epochs, and no damage was reported](bugs/bit-in-archive-log-drops-epochs.md)
- [A recovery shows its base only after the step that cannot be undone](bugs/checked-time-comes-too-late.md)
- [Nodes that came and went lost shards for good, though a copy takes seconds](bugs/churn-outruns-repair.md)
- [`serve` runs a copy such as `node-1.bak` in place of `node-1` about every second time, and acknowledged writes are lost with the copies](bugs/copied-folder-runs-in-place-of-its-original.md)
- [A copy could go on past changes that a remote import had lost](bugs/copy-goes-on-past-a-gap.md)
- [`watch --into` the watched registry wrote old values over new ones](bugs/copy-into-itself-undoes-writes.md)
- [A copy went on past changes that its own registry had lost](bugs/copy-into-recovered-registry-lacks-changes.md)
- [A node that was short of disk deleted the folder with the last copy of some epochs of the window](bugs/cramped-node-deletes-the-last-window.md)
- [One broken reply lets a recovery declare a live registry lost](bugs/cut-charter-hides-a-live-cluster.md)
- [A table whose index was damaged was deleted, even if it had the last copies](bugs/damaged-index-deletes-a-table.md)
- [Archives that were all damaged in one shard's page list did not mend those epochs](bugs/damaged-page-lists-never-mend.md)
- [A damaged volume was deleted for the disk budget, or for a copy that lacked more](bugs/damaged-volume-deleted-too-soon.md)
- [A log that was deleted on every running member lost their shards, though each had it open](bugs/deleted-log-on-every-member.md)
- [The drill, on the same machines, starts the old cluster again](bugs/drill-restarts-the-old-cluster.md)
- [One empty reply to a listing made an archive delete its backup](bugs/empty-listing-deletes-the-backup.md)
- [A repair that was cut short destroyed a shard's tables, if the start had read its steps and none of its rows](bugs/empty-looking-shard-outranks-its-tables.md)
- [Sealers on old disks took an emptied node's answer for an absent one's, and signed an epoch twice](bugs/empty-node-excuses-absent-ones.md)
- [One empty reply passed for a listing of nothing](bugs/empty-page-passes-for-a-listing.md)
- [One empty page of a listing makes a recovery declare backed-up writes lost](bugs/empty-page-shortens-a-recovery.md)
- [The manual's compare-and-set with curl wrote without a condition if the read gave no ETag](bugs/etag-recipe-drops-its-condition.md)
- [An export to a URL reported success, and stayed on the local disk](bugs/export-to-a-url.md)
- [A feed's import applied a line twice, and undid a later write](bugs/feed-applies-a-line-twice.md)
- [Sealers that returned from their first folders voted at once, and a confirmed pin was lost although an intact disk had it](bugs/first-folders-vote-away-a-pin.md)
- [After `set-bucket`, nothing said that the past was still being sent](bugs/first-upload-passes-as-finished.md)
- [One flipped bit cost a page if no peer had it, where v0.1.0 lost nothing](bugs/flipped-bit-costs-a-page.md)
- [`remove --force` took the last copy of a pinned epoch without a word](bugs/force-remove-loses-pinned-epoch.md)
- [`remove --force` deleted one of the only two copies of a sealed write](bugs/force-remove-then-one-disk-loses-write.md)
- [`remove --force` took a drained node that had the only copy of a shard's latest records](bugs/force-removes-last-copy.md)
- [A node that was short of disk or memory ended the hold, and an only archive lost those epochs](bugs/forecast-ends-the-hold.md)
- [A former holder said that it lacked a pin which it had yet to replay or could not read, and was released with the last copy](bugs/former-holder-denies-a-pin-it-may-have.md)
- [Starting a found disk's node, as the manual says for a lost shard, deleted the shard's last copy if that node had been replaced meanwhile](bugs/found-disk-is-erased.md)
- [The hold ended just after an early release had given the room](bugs/hold-ends-after-an-early-release.md)
- [The hold ended for a shard that could not be released](bugs/hold-ends-for-a-shard-that-stays.md)
- [Members whose stores were behind could make an archive give up a shard](bugs/holders-deny-a-cut-that-is-coming.md)
- [A quiet archive came back from its bucket with a gap](bugs/idle-epochs-go-with-the-disk.md)
- [`import` applied the deletes of `watch --keys-only`, and none of its puts](bugs/import-applies-deletes-without-puts.md)
- [`import` took a closed connection for the end of its file, and could exit with 0 with nearly nothing imported](bugs/import-takes-eof-for-end.md)
- [Nodes that lacked descriptors for a few seconds called intact replicas damaged, and threw away sealed batches](bugs/lack-of-descriptors-loses-shards.md)
- [A restarted node ended the hold for shards that a pin kept on it](bugs/lagging-holder-ends-the-hold.md)
- [A member that missed a split gave nothing of the upper half](bugs/lagging-member-gives-no-clues-across-a-split.md)
- [A paused sealer commits an old `unpin`, and so ends a later pin](bugs/late-unpin-undoes-a-pin.md)
- [An epoch under export was neither copied nor guarded once it had passed the retention](bugs/leased-epoch-is-neither-copied-nor-guarded.md)
- [A node whose folder was replaced by a copy of hard links went on syncing the old one](bugs/linked-copy-of-a-folder.md)
- [Old roots were lost if the only sealer that had them went back just after a founding](bugs/log-outlives-the-old-roots.md)
- [A long bulk delete removed records that were written after it began](bugs/long-delete-takes-newer-records.md)
- [Five minutes of failed reads destroyed the intact rows of a pinned epoch, and of the proof window](bugs/long-read-error-loses-a-pin.md)
- [A store that had lost a record of its log kept a page from being pieced together](bugs/lost-log-record-defeats-piecing.md)
- [An epoch whose index and whole object are lost costs the later epochs of other shards](bugs/lost-object-and-index-cost-later-epochs.md)
- [One missing file made a whole volume of an archive unreadable](bugs/lost-table-costs-a-whole-volume.md)
- [A mend ignored the stored batches in the WAL, and the node then deleted them](bugs/mend-ignores-stored-batches-in-the-wal.md)
- [An export could not bring a lost shard back once that had merged, though nothing was written since](bugs/merge-spoils-export.md)
- [A node that missed the seal of a batch dropped it, though it was one of two copies of that epoch](bugs/missed-seal-drops-attested-batch.md)
- [A pinned shard that had left a short node ended the hold, and freed nothing](bugs/moved-pinned-shard-ends-the-hold.md)
- [A new archive deleted unexpired epochs that a removed one had left in the bucket](bugs/new-archive-deletes-a-removed-ones-past.md)
- [If the only archive lost its keys with its disk, its past was never served again](bugs/new-archive-ignores-the-bucket.md)
- [A sound table is deleted in place of a damaged one](bugs/new-table-is-deleted-with-a-wreck.md)
- [A recovery soon after a new volume lost up to a minute of roots](bugs/new-volume-loses-the-last-roots.md)
- [With offbeats, a small hold could end though another file was what filled the disk](bugs/offbeats-end-a-hold-for-another-file.md)
- [The old sealers never stop if the bucket missed their last succession](bugs/old-cluster-outlives-a-missed-succession.md)
- [A pipe from an old state, or files with one missing, left a copy short](bugs/old-state-feeds-a-new-registry.md)
- [Setting a store aside zeroed up to 256 KiB of readable data for one bad sector](bugs/one-bad-sector-zeroes-its-neighbours.md)
- [`ready` let an archive go while another was still copying from it](bugs/one-budget-hides-anothers-copy.md)
- [Sealers on old disks signed an epoch a second time, while the only nodes that knew of it were down](bugs/one-epoch-signed-twice-k1.md)
- [Once no sealer had one old root, a new disk fetched no later one, so changing disks in turn lost the whole history](bugs/one-lost-root-loses-all-later-ones.md)
- [One node that was short of room for another reason ended the hold](bugs/one-node-ends-the-hold.md)
- [An open that failed while the nodes started made them throw away sealed batches from intact WALs](bugs/open-error-at-start-drops-the-wal.md)
- [With archives for ranges, a lost object silently takes a recovery back](bugs/other-range-hides-a-lost-object.md)
- [A node whose shards had outgrown its memory copied no pins](bugs/outgrown-node-copies-no-pins.md)
- [When unread steps come back, the copy that is behind goes with its pinned and past epochs](bugs/outranked-copy-takes-its-past.md)
- [A node that missed no write is repaired beside one unread log, and goes bad if only a part of it comes back](bugs/part-of-an-unread-log-comes-back.md)
- [An object that was unreadable for minutes left a gap, and a purge then deleted it](bugs/partial-outage-leaves-a-lasting-gap.md)
- [After `set-bucket`, a backup that lacked objects counted as whole](bugs/parts-stay-in-the-old-bucket.md)
- [A paused sealer could be replaced while it had the last copy of a slice of the opening key](bugs/paused-sealer-is-replaced.md)
- [`pin` counts a new learner as a copy](bugs/pin-counts-a-new-learner.md)
- [A node whose store could not be read at its start copied an old pin, which then outranked and deleted the last copy of the shard](bugs/pin-outranks-unread-shard.md)
- [A replica that had missed some notices pruned pinned epochs when they left the window](bugs/pin-pruned-after-missed-notices.md)
- [A pinned epoch could no longer be proven after the nodes' disks were replaced one at a time](bugs/pinned-epoch-lost-by-wipes.md)
- [A short disk ended the hold for room that a pin keeps](bugs/pinned-values-end-the-hold.md)
- [The import of a watch's pipe learned of lost changes, and ran on without a word](bugs/piped-import-swallows-a-loss.md)
- [One run without --into left a copy short for good](bugs/plain-run-spoils-a-copys-state.md)
- [A pin that is copied over a pruned step counts while unread rows could spoil it](bugs/pruned-pin-counts-beside-unread-rows.md)
- [After a purge, a removed archive's run went with epochs that were due, and in no other](bugs/purge-deletes-a-removed-archives-due-epochs.md)
- [A purge while one range's archive was down deleted the last whole backup](bugs/purge-deletes-the-last-whole-backup.md)
- [A purge could delete a provable epoch because the sealers were away](bugs/purge-takes-silent-sealers-for-damage.md)
- [Quiet nodes kept sealed writes from the archive for up to 8 s](bugs/quiet-nodes-keep-the-archive-waiting.md)
- [An archive whose keys were quiet made a recovery lose up to a minute of the others' writes](bugs/quiet-range-shortens-a-recovery.md)
- [A read error at a start made a node skip its log of rows, and then delete it](bugs/read-error-at-start-deletes-row-log.md)
- [A read error at a start made a node skip its log of steps, and then delete it](bugs/read-error-at-start-deletes-steps.md)
- [A read error at a start made a node delete intact tables](bugs/read-error-at-start-deletes-tables.md)
- [A read error at a start made a node skip its WAL, and delete it at the next checkpoint](bugs/read-error-at-start-deletes-wal.md)
- [A read error that passed, while a sealer started, made it replace its intact log with an empty one](bugs/read-error-at-start-empties-the-log.md)
- [A read error while the log of steps was cleaned deleted an idle shard's page list](bugs/read-error-in-cleaning-loses-idle-shard.md)
- [A read error in a fold made it drop what it could not read, and delete the intact table](bugs/read-error-in-fold-destroys-records.md)
- [After a source's read errors had passed, `ready` let it go with the only copy](bugs/ready-after-passing-read-errors.md)
- [`ready` passes on an archive that has yet to get the past back](bugs/ready-before-an-archive-has-the-past.md)
- [A sealer with an old disk was ready before it had fetched the root log, so restoring the machines in turn lost old signed roots](bugs/ready-before-the-root-log-is-back.md)
- [`ready` passes on a new archive while the only copy cannot be opened](bugs/ready-beside-an-unopened-volume.md)
- [`ready` counts a node as a copy of past epochs that it cannot read, so new disks lose the proof window](bugs/ready-counts-an-unread-window.md)
- [`ready` takes two nodes of one machine for two copies of the proof window](bugs/ready-counts-one-machine-twice.md)
- [`ready` ignored the epochs in which an archive lacks a shard](bugs/ready-ignores-partial-epochs.md)
- [`ready` passed on an emptied archive the moment that the other one returned](bugs/ready-passes-as-the-source-returns.md)
- [`ready` stops waiting for the last copy of the proof window when the node that has it restarts or pauses](bugs/ready-passes-beside-a-silent-holder.md)
- [`ready` passes on a former holder whose new disk leaves one copy of the proof window](bugs/ready-passes-on-a-former-holder.md)
- [A running sealer whose root log was deleted stayed ready, and old roots were lost at the next restart](bugs/ready-with-deleted-root-log.md)
- [After its bucket was made anew, an archive reported a backup that was not there](bugs/recreated-bucket-passes-as-whole.md)
- [After a refused transaction, an export could not bring back a shard that nobody had written](bugs/refused-transaction-spoils-export.md)
- [A rehearsal passes a backup that has lost its root log](bugs/rehearsal-passes-without-the-root-log.md)
- [A former holder was released, and deleted the last copy of a pinned epoch](bugs/released-holder-had-the-last-pin.md)
- [A node that had been replaced deleted the last copy of a shard after four minutes of failed reads](bugs/released-node-deletes-what-it-cannot-read.md)
- [`remove` takes the last copy of the past, trusting an archive that has just died](bugs/remove-trusts-a-dead-archive.md)
- [A shard that has rows and no step goes bad if it is repaired just after unread files are given up](bugs/repair-after-unread-rows-are-given-up.md)
- [A repair beside reads that failed left a copy that went bad once the disk was well](bugs/repair-beside-failed-reads.md)
- [A node that missed no write is repaired beside two unread logs, and goes bad if only the first comes back](bugs/repair-in-place-ends-no-unread-rows.md)
- [A node that could not read its store fetched the newest cut, which then ended the last copy of a pin](bugs/repair-outranks-an-unread-pin.md)
- [Nodes that had been replaced still counted as an outage, so the next to die were not replaced](bugs/replaced-nodes-count-as-outage.md)
- [Replacing the sealers in turn could destroy the opening key, since `ready` did not wait for a newcomer to fetch it](bugs/replacing-sealers-loses-opening-key.md)
- [Batches that are stored below an unread repair spoil its version when the read comes back](bugs/replay-below-an-unread-repair.md)
- [Damage in different places on each member could lose a whole shard, though every record was sound on two disks](bugs/replayed-split-never-mends.md)
- [An import that was run again was overwritten by the first run's earlier line](bugs/rerun-import-is-overwritten.md)
- [A restarted archive forgot a late shard that had merged with another](bugs/restart-forgets-half-of-a-merged-shard.md)
- [A new archive that restarted while a shard was silent lost that shard's epochs](bugs/restarted-new-archive-gives-up-a-shard.md)
- [`restore` ended a kept history without a word](bugs/restore-forgets-history.md)
- [When failed reads come back, a node can keep the copy of a shard that lacks its pins](bugs/resumed-copy-ends-a-pin.md)
- [After a pause of the roots, `retain` deleted epochs that were within the retention](bugs/retain-gives-up-epochs-that-it-says-stay.md)
- [An archive that returned within its hold ended that hold](bugs/returning-archive-ends-its-hold.md)
- [An archive's old machine came back, and the bucket lost the whole backup](bugs/returning-archive-wipes-the-bucket.md)
- [Two members that had each lost a rewritten page did not mend each other once the old rows were freed](bugs/rewritten-pages-never-mend.md)
- [A node goes on confirming writes in files that were deleted under it](bugs/running-node-misses-deleted-files.md)
- [When running nodes' logs are replaced by exact copies, the next write is confirmed and then lost, with its shard](bugs/same-size-copy-loses-a-write.md)
- [A `--save` that failed on a full disk destroyed the receipt that the file held](bugs/save-destroys-earlier-receipt.md)
- [A scrub cleared a volume in which damage had just been found](bugs/scrub-acquits-later-damage.md)
- [A sealer ended a hold that took next to none of its disk](bugs/sealer-ends-a-small-hold.md)
- [A sealer that started on another registry's volume took its log for damage, and replaced it](bugs/sealer-replaces-another-registrys-log.md)
- [A second recovery ends a live first one that has moved to other machines](bugs/second-recovery-beside-a-live-one.md)
- [With seven sealers, all three keepers of a slice could be replaced before any successor had it](bugs/seven-sealers-lose-opening-key.md)
- [A pin that was copied beside unread rows and unread steps counted as a copy, and could go bad when they came back](bugs/skipped-pin-beside-unread-steps.md)
- [A split that its members learn of only from a leaving node loses its upper half](bugs/split-by-hearsay-loses-upper-half.md)
- [An archive that could not renew the charter reported a sound backup](bugs/stale-charter-is-not-reported.md)
- [Repeating the manual's start loop destroyed the keys of sealers that had been replaced on their own machines](bugs/start-loop-destroys-successors.md)
- [Unpacking the first folders again reset every sealer's log unnoticed, and the registry did not return from its next restart](bugs/start-loop-twice-resets-sealers.md)
- [Asking an emptied node for the status lets sealers on old disks sign an epoch twice](bugs/status-hides-an-emptied-node.md)
- [A start forgets steps that pass over one which their own start could not read](bugs/steps-that-bypass-unread-ones.md)
- [A member that reached the sealers but no peer was never replaced](bugs/stranded-member-counts-as-a-copy.md)
- [A node that started on another node's `data/` deleted that node's shards at once, so swapped volumes lost every record](bugs/swapped-volumes-erase-shards.md)
- [TypeScript's `deleteRange` deleted another range if its caller reused a bound's buffer](bugs/ts-delete-range-keeps-callers-buffer.md)
- [The Node.js publisher could not be told that its sealed writes were lost](bugs/ts-publisher-never-hears-of-a-loss.md)
- [An epoch that is damaged in an archive's index and in its object costs records that are sound](bugs/twice-damaged-epoch-costs-sound-records.md)
- [A new registry from the same ceremony deletes the old one's backup](bugs/twin-registry-deletes-the-backup.md)
- [Two archives on one machine counted as two copies](bugs/two-archives-on-one-machine.md)
- [Two exports to one prefix both say ok, and leave a mix of two epochs](bugs/two-exports-mix-in-a-bucket.md)
- [Two nodes ran on one `data/`, acknowledged writes, and lost them at the next clean restart](bugs/two-nodes-share-one-data-folder.md)
- [A backup that no recovery could use was called whole, and revocations were called backed up](bugs/two-prefixes-look-backed-up.md)
- [Two starts that cannot read the store give their copies one life, which goes bad when the reads come back](bugs/two-unread-starts-share-a-life.md)
- [A volume that could not be read at an archive's start counted as gone](bugs/unopened-volume-counts-as-gone.md)
- [When failed reads come back, a node can delete the newer of its two copies of a shard](bugs/unread-copy-outranks-a-later-one.md)
- [If a start cannot read that a shard once left the node, the node deletes its later copy when the read comes back](bugs/unread-drop-ends-a-later-copy.md)
- [On a full disk, an unread mark that a shard once left can still end its idle copy](bugs/unread-drop-on-a-full-disk.md)
- [After a start with unread bytes, a repair can leave a copy that goes bad when they come back](bugs/unread-rows-beyond-the-last-step.md)
- [Beside unread steps a node does not replay the only copy of a confirmed write, and the shard stays down](bugs/unread-steps-withhold-the-wal.md)
- [An object that the server could not read was neither stored again nor reported](bugs/unreadable-object-is-never-noticed.md)
- [If the old tables could not be read for a moment, the upgrade converted nothing and deleted the store of v0.1.0](bugs/upgrade-deletes-unread-store.md)
- [One flipped bit in the footer of an old table made the upgrade drop the node's whole store](bugs/upgrade-one-bit-drops-store.md)
- [A replica that replays past an unread repair loses the rows which that repair replaced](bugs/void-of-an-unread-repair.md)
- [Epochs of the window are left with one copy, or none](bugs/window-epochs-keep-one-copy.md)
- [A table without its index was deleted though it had the last copy of a pin](bugs/wreck-with-a-pin-is-deleted.md)
- [An export did not bring back an unwritten range that had shared a shard with written keys](bugs/written-neighbour-spoils-export.md)

### Wrong answer

- [A Go answer changed when its caller reused the key's buffer](bugs/answer-keeps-callers-key.md)
- [A backup called an appealed transaction refused, and the next epoch took it](bugs/appeal-given-up-before-its-last-offer.md)
- [`--at` gave a wrong root for a time that the clocks had jumped over](bugs/at-answers-in-a-jump.md)
- [`--at` answered for a time in a jump of 10 s](bugs/at-answers-in-a-small-jump.md)
- [After misdated roots, `--at` could choose the wrong root for a time when the clocks were right](bugs/at-misses-the-root-after-clocks-step-back.md)
- [Behind a front with two cut-off nodes, `--at` took one's last root for a new one](bugs/at-wrong-behind-two-cut-off-nodes.md)
- [Sealers that came back quickly from old disks showed a second root for the last epoch](bugs/bare-epoch-answers-the-roll-call.md)
- [In a site that was cut off, a bulk delete succeeded and deleted nothing](bugs/bulk-delete-misses-acknowledged-records.md)
- [A cached page could be used for a key outside it, which gave a proof that does not verify](bugs/cached-page-proves-a-key-outside-it.md)
- [A step in parts left versions out, and said that nothing was hidden](bugs/catch-up-in-parts-hides-versions.md)
- [`shardroot_check` succeeded beside a wrong root or key](bugs/check-ignores-a-given-field.md)
- [With bounds given as text, the TypeScript verifier took an unrelated proof to show that a range is empty](bugs/check-range-text-bounds-accept-any-proof.md)
- [A transaction failed its condition on a value that no root ever had](bugs/condition-fails-between-plain-writes.md)
- [`watch --into --until E` succeeded while the copy held changes from after E](bugs/copy-is-past-until.md)
- [Ctrl-C on `producer | shardroot import -` could replace a good record with half of its value](bugs/ctrl-c-seals-half-a-line.md)
- [A pipe whose producer died between lines passed for whole](bugs/cut-pipe-passes-for-whole.md)
- [A table file that was visibly cut short overwrote a value with its fragment](bugs/cut-table-seals-a-fragment.md)
- [An archive whose index had lost a split said that a record was absent](bugs/damaged-index-misplaces-a-key.md)
- [A pipe with a state that was put back and an earlier `--until` left a mixture](bugs/earlier-until-mixes-a-copy.md)
- [An edited receipt proved the range of a key's versions empty](bugs/edited-receipt-hides-versions.md)
- [A cache that revalidates served one old epoch as the latest, for as long as the key's value stayed the same](bugs/etag-freezes-latest-in-caches.md)
- [A feed's import called an applied write refused](bugs/feed-calls-applied-write-refused.md)
- [`watch | import` drops the changes that come while its target is down](bugs/feed-drops-changes-in-an-outage.md)
- [After `restore --fill-from`, a key and its history disagreed](bugs/filled-restore-splits-a-history.md)
- [After every disk was lost, the manual's repair signed a second log under the same key](bugs/first-folders-restart-the-log.md)
- [The right to a first start could outlast its day, and stayed in the folders that a chart's operator kept](bugs/first-start-outlasts-its-day.md)
- [`--epoch 0_10` was read as 8, and some flags took the last of two values](bugs/flags-misread-padding-and-repeats.md)
- [`join` could call a fresh invitation expired](bugs/fresh-invitation-called-expired.md)
- [Reads with `FromNode` went back in time if the client had no shard map](bugs/from-node-reads-go-back.md)
- [After a recovery, a front went on proving a lost epoch, unmarked](bugs/front-serves-a-lost-epoch.md)
- [A frozen sealer that woke after most disks were lost signed epochs again](bugs/frozen-sealer-signs-again.md)
- [A pipe that was restarted as the import advised kept a deleted record](bugs/gap-advice-leaves-a-wrong-copy.md)
- [A Go client's `Get` returned an older value than its own watcher had just proven](bugs/get-after-watch-goes-back.md)
- [A Go client that had seen a hand-over passed a lost receipt unmarked](bugs/go-verifier-passes-a-lost-receipt.md)
- [A node with an older copy of a lost shard refused the right part, and logged that it was not the sealed shard](bugs/good-part-called-stale.md)
- [The guide's registry left `latest` at an old version](bugs/guide-yank-misses-a-publish.md)
- [Under a given root, a receipt could leave out records](bugs/held-root-accepts-hidden-records.md)
- [Two recoveries both succeed on a server that passes over If-None-Match](bugs/ignored-condition-forks-a-recovery.md)
- [import --hex wrote what range --json had printed under other keys, and exited with 0](bugs/import-hex-misreads-range-output.md)
- [`import` stored UTF-16 that was joined to a table as keys with NULs, and cut a value at a comma under a padded header](bugs/import-misreads-nul-and-unnamed-columns.md)
- [After a read error in the middle of a TSV line, `import` wrote the fragment as the value](bugs/import-seals-half-a-line.md)
- [`import` stored other values than the file had, with exit code 0](bugs/import-silent-misreads.md)
- [Ctrl-C left the copy of `watch --state | import` wrong for good](bugs/interrupted-feed-loses-changes.md)
- [A root that was dated in the future passed as the latest until long after sealing had stopped](bugs/k2-future-root-counts-as-latest.md)
- [A killed `import` behind `watch --state` left the copy wrong for good](bugs/killed-import-leaves-a-copy-wrong.md)
- [After a killed import of an old file, the next new file passed and left the copy wrong](bugs/killed-reimport-is-forgotten.md)
- [A name that was left after `--lost` ended the wait beside another, emptied node](bugs/leftover-name-gives-the-word.md)
- [A liar that was a config's only seed or front could make a watch skip epochs](bugs/lone-liar-makes-a-watch-skip.md)
- [`export` mended an old export, and reported it as a new backup](bugs/mended-export-passes-for-new.md)
- [A replica with a flipped bit can call a refused write sealed](bugs/miscomputed-outcome-is-told.md)
- [A copy that went on from files with `--into` or a pipe lacked a file that was never imported](bugs/missed-file-then-into.md)
- [`import --encoding` garbled the lines that were in UTF-8](bugs/named-encoding-garbles-utf8.md)
- [A restarted node reported a root age of -9.2e9 s, which silenced the alert](bugs/negative-root-age-silences-the-alert.md)
- [Sealers on old disks signed an epoch a second time, which only a new node had shown](bugs/newcomer-roots-signed-twice.md)
- [The next page of a listing showed versions as records](bugs/next-page-shows-versions.md)
- [A reader with a config from before keep-history listed versions as records](bugs/old-config-lists-versions.md)
- [In a small registry, old disks on all sealers and one emptied node could give an epoch two roots](bugs/old-sealers-and-one-empty-node-fork.md)
- [A state from a backup spoiled a copy that was kept by files](bugs/older-state-spoils-a-copy-by-file.md)
- [A watch whose state was put back from a backup left a wrong copy](bugs/older-state-spoils-a-copy.md)
- [A maintenance page counted as a forged proof, and ended a watch](bugs/proxy-replies-pass-for-a-nodes.md)
- [A range bound of 1,025 bytes got a proof that no verifier takes](bugs/range-bound-of-1025-bytes.md)
- [Behind a front, a range's delete left records that were acknowledged before it began](bugs/range-delete-misses-an-acknowledged-record.md)
- [An archive that started from its bucket first had its past signed as gone](bugs/rebuilt-archive-calls-its-past-gone.md)
- [The recipe for a whole release could publish an empty one, for good](bugs/recipe-publishes-empty-release.md)
- [Two copies of a recovery's folders both start, and give an epoch two roots](bugs/recovered-folders-start-twice.md)
- [A `readdress` that was refused had moved the machine's sealer to the wrong address all the same](bugs/refused-readdress-moves-sealer.md)
- [`verify-export` now and then called a sound, live backup incomplete](bugs/rehearsal-fails-on-a-sound-backup.md)
- [A restarted `watch --into` did not outwait the killed run's writes](bugs/restarted-copy-waits-too-little.md)
- [After a restore, clients reported bad signatures](bugs/restore-looks-like-a-forgery.md)
- [A `restore` that is run again at once can name an epoch that lacks the records](bugs/restore-names-too-early-an-epoch.md)
- [A resumed watch of a key hid its versions, and said that nothing was hidden](bugs/resumed-watch-hides-versions.md)
- [A retry calls an applied transaction refused](bugs/retry-calls-applied-txn-refused.md)
- [A retry calls an applied write withdrawn](bugs/retry-calls-applied-write-withdrawn.md)
- [A retried transaction named another epoch for its failed condition](bugs/retry-names-another-epoch.md)
- [`put --retry-of` exited with 4 and said "nothing was written" of a write that was in the registry](bugs/retry-of-exits-refused.md)
- [`put --retry-of` printed `refused` for an applied write, if the credential had expired meanwhile](bugs/retry-of-expired-credential.md)
- [A retried transaction named a later epoch if one of its shards was out of reach](bugs/retry-skips-a-dead-shard.md)
- [A second `export` into a folder spoiled the first, or reported its old epoch as a new backup](bugs/second-export-spoils-first.md)
- [A dishonest peer could make an honest node serve proofs that do not verify](bugs/short-check-weights.md)
- [A committee that had dropped its silent keepers let fewer faults give an epoch two roots](bugs/shrunken-committee-forks.md)
- [A minority of wrong clocks could misdate roots](bugs/slow-clocks-win-after-a-full-stop.md)
- [A stale twin of one sealer and an old disk of a second signed an epoch twice](bugs/stale-twin-beside-half-of-the-nodes.md)
- [When sealing had stopped, the status page of a node that missed the last root said that the node was cut off](bugs/status-page-hides-stopped-sealing.md)
- [Seen from a site that is cut off, the status page says that sealing has stopped](bugs/status-page-in-a-minority.md)
- [The status page of a node that was cut off said that sealing had stopped](bugs/status-page-says-sealing-stopped.md)
- [The status page says that sealing has stopped when only the nodes are cut off from the sealers](bugs/status-page-without-sealers-in-reach.md)
- [`status` shows the planner's weights as writes](bugs/status-shows-weights-as-writes.md)
- [TypeScript's `checkDiff` proved a key that does not exist, given a held value hash of over 32 bytes](bugs/ts-diff-false-with-long-held-hash.md)
- [The Node.js publisher dropped a condition that was undefined, and could call an applied write refused](bugs/ts-publisher-drops-conditions.md)
- [After two sealers have gone back at once, one that was cut off can show a root that they have replaced](bugs/unkept-root-is-shown-late.md)
- [`AwaitEarlierWrites` returned too early beside a stale node, if the client's clock was behind](bugs/wait-for-earlier-writes-ends-early.md)
- [A watch that skipped over `keep-history` left out a delete](bugs/watch-hides-a-delete-as-a-version.md)
- [`watch --until E` printed changes made after E, and exited with 0 at a later epoch](bugs/watch-passes-until.md)
- [A watch skipped epochs for good while their archive or their holders were away](bugs/watch-skips-while-archive-restarts.md)
- [A witnessed `get` took the old value of a node that was cut off](bugs/witnessed-first-read-is-stale.md)

### Security

- [`allowReferral` let a referral through when it gave `undefined`, `null` or a promise](bugs/allow-referral-fails-open.md)
- [A backup that sent its refunds just early enough slowed its primaries' publishers for ever](bugs/backup-stays-just-short-of-hopeless.md)
- [A renewal that had expired, or was another process's, replaced a good certificate in the folder](bugs/bad-renewal-replaces-a-good-certificate.md)
- [A registry without the ceremony's key passed `ceremony verify` under `SHARDROOT_CONFIG`, and `dev --key` ignored the key](bugs/ceremony-key-silently-unused.md)
- [One of three sealers that had missed a retirement, and had nobody to ask, believed the retired sealer](bugs/emptied-sealer-believes-a-retired-one.md)
- [Expired epochs came back with an archive that had been down](bugs/expired-epochs-come-back.md)
- [After one `issue` had met a full disk, `revoke NAME` and `credential list` failed for every credential](bugs/failed-issue-breaks-revoke.md)
- [A retired sealer could win its seat back through a sealer that had missed its retirement](bugs/false-log-undoes-a-retirement.md)
- [A false notice could give a node other ports for good](bugs/false-notice-changes-own-address.md)
- [Any peer could have a primary replaced each time that it was a little late, by saying that it was dead](bugs/false-word-of-a-dead-primary.md)
- [Flags and config fields were accepted and then ignored](bugs/flags-taken-and-ignored.md)
- [An archive from an old backup could get its lease from former keepers](bugs/former-keepers-give-a-lease.md)
- [One operator could use up all 262,144 revocations, and so escape its own](bugs/full-revocations-block-everything.md)
- [Nodes took a write key of small order, for which one constant signature fits every write](bugs/k24-small-order-write-key.md)
- [A node that was paused while sealing stopped takes writes of an expired credential, and they are sealed](bugs/late-notice-admits-expired-credential.md)
- [A node that was paused as the roots' time stepped back takes writes of an expired credential, and they are sealed](bugs/late-notice-after-roots-step-back.md)
- [Anonymous reads of many keys took a node to many times its memory budget](bugs/many-keys-passes-memory-budget.md)
- [A sealer that a retired one has misled passes the false seats to sealers that have no leader](bugs/misled-sealer-misleads-the-leaderless.md)
- [A new leading sealer handed a censor its shards back](bugs/new-leader-forgets-a-censor.md)
- [An anonymous reader could have all 128 mirrors made at once](bugs/one-reader-gets-all-mirrors.md)
- [A dishonest primary can drop writes for as long as it leads](bugs/primary-censors-for-ever.md)
- [Publishers' revocations used up the room to revoke an operator or remove a node](bugs/publishers-fill-the-room-for-operators.md)
- [A purged value stayed in a front's cache for a year](bugs/purge-misses-a-front.md)
- [After a recovery, revoking an operator no longer ends the unsigned writes that it allowed](bugs/recovery-forgets-who-allowed-unsigned.md)
- [A recovery from a bucket that lacks its newest charter silently revives revoked publishers](bugs/recovery-revives-revoked-publishers.md)
- [A node could send clients to private addresses](bugs/referrals-lead-anywhere.md)
- [A dishonest primary can apply a write that it has called refused](bugs/refused-write-is-applied-later.md)
- [`credential accept` of a renewal silently removed the witnesses from a publisher's config](bugs/renewal-drops-publishers-witnesses.md)
- [`restore --witness KEY` loaded an export that no witness had cosigned](bugs/restore-ignores-witness-flags.md)
- [A keeper that is restored with an archive can give it a lease for purged epochs](bugs/restored-keeper-gives-a-lease.md)
- [`retain` succeeded beside an archive that had not been upgraded](bugs/retain-passes-over-an-old-archive.md)
- [One retired sealer can give false seats to a process that returns from a folder of format 4](bugs/retired-sealer-captures-first-folder.md)
- [Retired sealers' keys could forge the latest root for a client that knew of their retirement](bugs/retired-sealers-pass-as-latest.md)
- [After 1,048,576 revocations no publisher can be revoked](bugs/revocations-never-end.md)
- [A revoked operator's invitations still worked, and could take most of the sealers' seats](bugs/revoked-operators-invitations-live-on.md)
- [The time and the memory accesses of `init` and `ceremony contribute` depended on the secrets of the opening key](bugs/setup-timing-tells-secrets.md)
- [Strangers on a node's write port, or on any peer port, could stop writes and seals](bugs/strangers-stop-writes-and-seals.md)
- [Three valid lookups made the shipped nginx front refuse every reader for ten seconds](bugs/three-lookups-take-the-front-down.md)
- [`Publisher.create` ignored unknown fields of its config, and so a misspelt witness policy](bugs/ts-publisher-ignores-unknown-config.md)
- [The TypeScript client read `need: 0` as no witnesses, where Go reads it as all](bugs/ts-witness-policy-fails-open.md)
- [A very wide transaction does not fit in the appeals of the smallest nodes](bugs/wide-transaction-cannot-be-appealed.md)
- [`revoke` returned while no node had heard of it, and a write that began afterwards was sealed](bugs/write-after-revoke-is-sealed.md)

### Crash

- [An archive ended when its log found no room, and a bad block held it for half a minute](bugs/archive-exits-on-a-full-disk.md)
- [An ordinary signal handler crashed a program that uses the C library](bugs/c-signal-handler-crashes-reader.md)
- [Once the reader of the log had gone, the next line killed the process and `serve` too](bugs/closed-log-pipe-kills-serve.md)
- [Deleting a retired sealer's folder, as told, took the opening key from another sealer on that machine, which then never started](bugs/deleting-retired-sealer-breaks-neighbour.md)
- [Anonymous reads of many keys made a node dial until it had no files left, and it exited](bugs/forwarding-uses-up-files.md)
- [One reply of 64 KB from a lying node ended a Node.js reader's process](bugs/one-reply-ends-a-ts-reader.md)
- [An import can take nodes so far past memory_full that none starts again with the same --memory](bugs/outgrown-node-cannot-restart.md)
- [Python's `scan` took 35 times the size of a range whose values grow](bugs/python-scan-holds-gigabytes.md)
- [When two sealers return after one of them was replaced, the successor exits as a twin, and `serve` leaves it down](bugs/retired-sealer-ends-its-successor.md)
- [The Node.js publisher crashes its process when it reaches a node at the second address of its name](bugs/ts-publisher-fails-at-a-second-address.md)
- [A leading sealer that wakes from a pause, in which a sealer got a new address, can make another process exit](bugs/woken-leader-ends-other-processes.md)

### Hang

- [One bad sector inside the WAL made a node restart for ever](bugs/bad-wal-sector-restarts-for-ever.md)
- [In a browser far from its seed, a crowd of reads for a silent shard held up reads of all others](bugs/browser-gets-wait-behind-a-silent-shard.md)
- [A C worker that followed the manual hung after a fork](bugs/c-worker-hangs-after-a-fork.md)
- [Steady transactions held up every drain and rolling restart](bugs/commit-batches-hold-up-drains.md)
- [An archive's copying stopped for good if a purge took the epochs that it was at](bugs/copy-of-expired-epochs-never-ends.md)
- [Scattered deletes freed no room, so a full registry went on refusing puts](bugs/deleted-room-never-freed.md)
- [After a volunteer had left, the death of one machine in three stopped all roots](bugs/departed-volunteer-stops-roots.md)
- [`dev` waited for ever, in silence, beside an emptied node](bugs/dev-waits-in-silence.md)
- [Nodes that were drained during an upgrade became keepers again, and switching them off stopped the roots](bugs/drain-during-an-upgrade-stops-roots.md)
- [`drain` did not end while a shard was written, if the member chosen to lead it was always the last to attest](bugs/drain-waits-for-a-far-member.md)
- [A drain never ends while a sealer of the earlier release leads](bugs/drain-waits-under-an-earlier-leader.md)
- [Sealers that were 100 ms or more apart split the vote again and again, so one dead leader stopped roots for up to a minute](bugs/election-over-long-links.md)
- [If a power cut empties every machine's first folder, the manual's steps do not start the registry](bugs/emptied-first-folders-have-no-log.md)
- [After a full stop no root came with three of four nodes up, one of them empty, although the manual said that over half suffice](bugs/empty-node-stops-roots.md)
- [A failover gave shards to a node that clients could not reach, and they stayed there](bugs/failover-to-unreachable-node.md)
- [After old sealers had founded a group, their newer disks could not start the registry](bugs/false-group-outranks-the-newer-disks.md)
- [One node's false shard map kept a Go client from the honest nodes for as long as it lived](bugs/false-map-captures-go-client.md)
- [A sealer that returned from its first folder while no sealer led was never let in, and roots stopped](bugs/first-folder-sealer-stops-roots.md)
- [After a full stop no root comes, if a node returns from its first folder and the first sealers have all been replaced](bugs/first-folder-waits-on-roll-call.md)
- [The first shard sealed nothing for 8 s when its split just missed a seal](bugs/first-shard-stalls-in-a-split.md)
- [Sealers that return from first folders elect each other, and never take the last whole log if it comes late](bugs/founding-logs-outvote-the-last-log.md)
- [A full archive could not free its disk, whatever the retention](bugs/full-archive-never-frees-itself.md)
- [Nobody can copy a shard from nodes whose disks filled during a write, so it is never made anew](bugs/full-members-keep-the-last-cut.md)
- [A full node never learned of deletes, and stayed out of service](bugs/full-node-misses-deletes.md)
- [A full node that was restarted never freed its old values](bugs/full-node-never-frees.md)
- [Nobody copied a shard from nodes whose disks were full, so one with two full members and a dead one was never made anew](bugs/full-nodes-give-no-copy.md)
- [In TypeScript, reads of a shard that does not answer hold up reads of all others](bugs/gets-for-a-silent-shard-hold-up-all.md)
- [A sealer whose disk a hold has filled stays down after the hold](bugs/hold-leaves-a-sealer-full.md)
- [The import of a watch's file waited in silence for a registry that was down](bugs/import-of-a-watch-file-waits-silently.md)
- [A first start that was interrupted waited for a node that had never run](bugs/interrupted-first-start-waits.md)
- [The TypeScript client's tests now and then hung for good](bugs/js-tests-hang-at-times.md)
- [One false acknowledgement that named a far epoch blocked a Go client's reads for five minutes](bugs/k22-false-ack-blocks-reads.md)
- [While roots have stopped, a node that missed the last one holds up a watch that resumes from before the window](bugs/lagging-node-holds-a-watch.md)
- [A replica was never repaired while the sealers' answers took longer than an epoch](bugs/late-answers-keep-a-replica-from-repair.md)
- [A killed sealer that had started after the leader does not count as stopped if its name also has a silent address](bugs/late-sealer-has-a-silent-address.md)
- [The manual's steps do not mend emptied files behind a symbolic link](bugs/linked-folder-stays-empty.md)
- [A sealer that was passed over with `--lost` never counts as stopped, so a plain restart during its replacement stops roots](bugs/lost-sealer-never-counts-as-stopped.md)
- [A malformed raft message from another sealer sent a sealer into an endless loop, or made it panic](bugs/malformed-raft-message-hangs-a-sealer.md)
- [A store whose sectors read now and then was never set aside](bugs/marginal-sectors-are-never-set-aside.md)
- [Nodes never left a sealer that fell behind gradually, so one slow follower took shards out of service](bugs/nodes-stay-with-a-lagging-sealer.md)
- [One retried write stopped a shard again and again, when a replica that had missed notices led beside a wiped one](bugs/old-id-stalls-shard.md)
- [One lying node kept a TypeScript watcher from resuming past the window](bugs/one-liar-holds-a-ts-watch.md)
- [One node stopped a witness relay with false consistency proofs](bugs/one-node-stops-the-relay.md)
- [One read made a node ask every other node, and 3,000 nodes never recovered from a power cut](bugs/one-read-asks-every-node.md)
- [One repeated write stopped all writes to a shard that had a quorum for 11 s](bugs/one-retry-stalls-a-shard.md)
- [A node that has outgrown its memory never learns of deletes, and stays out of service](bugs/outgrown-node-misses-deletes.md)
- [The override elected a survivor that was behind, when the one with everything answered a little later](bugs/override-elects-the-shorter-log.md)
- [An invitation for many to one of the operator's racks made volunteers keepers again](bugs/own-bulk-invitation-makes-volunteers-keepers.md)
- [A follower that was readdressed counts as stopped at its next pause, if the lead moves meanwhile](bugs/readdressed-follower-is-given-up.md)
- [Beside a lost pin, a damaged former holder keeps a shard's members from being `ready`](bugs/ready-waits-for-a-damaged-former-holder.md)
- [The command ready waited ten minutes for a sealer that had been replaced](bugs/ready-waits-for-a-retired-sealer.md)
- [If one sealer was far away, a killed leader got no successor](bugs/redials-put-off-elections.md)
- [Removals at the same moment stop the roots in format 4](bugs/removals-at-once-stop-roots.md)
- [Removing drained nodes stops sealing for good](bugs/removing-drained-nodes-stops-roots.md)
- [A repair kept the old values until it had all the new ones, and so filled a disk that had room for the records](bugs/repair-needs-twice-the-room.md)
- [A repair that filled the disk took the room that the store needs to empty its log](bugs/repair-takes-the-room-for-folds.md)
- [While the machine of one sealer of three is silent, a restart of a second stops roots until the operator names the first](bugs/restart-beside-a-silent-sealer.md)
- [A restart while a dead sealer of three was being replaced stopped roots until the operator named the dead one](bugs/restart-during-replacement-k16.md)
- [A restore of kept history failed on a split that it had caused](bugs/restore-refuses-its-own-split.md)
- [A watcher that resumed from outside the window could start over for ever](bugs/resumed-watch-never-catches-up.md)
- [A retry under an id from the far future never ended](bugs/retry-of-a-future-id-never-ends.md)
- [A dropped keeper that returned stayed out for five minutes, and two machines of five then stopped the roots](bugs/returned-keeper-stays-out.md)
- [A sealer that returns beside a dead one waits for keepers that were removed](bugs/returning-sealer-waits-for-removed-keepers.md)
- [`roll.sh` takes a sidecar's state for that of the pod's own container](bugs/roll-misreads-a-pod-with-a-sidecar.md)
- [`roll.sh` takes a replaced sealer's leftover folder for a sealer that is down](bugs/roll-waits-for-a-replaced-sealer.md)
- [A sealer that reached only the leader said that sealing waits, while roots came](bugs/sealer-apart-lacks-signatures.md)
- [A sealer that was paused or cut off during a replacement stays out for as long as the successor leads](bugs/sealer-misses-a-replacement.md)
- [A sealer whose disk hung stayed ready and up, so replacing another was allowed and stopped all roots](bugs/sealer-with-hung-disk-counts-as-up.md)
- [A process that has heard of seats which the sealers' log does not have takes no further change of seats](bugs/seats-outlive-the-log-that-had-them.md)
- [A silent sealer counts as stopped if another address of its name refuses connections](bugs/second-address-gives-a-sealer-up.md)
- [A second sealer of three could be replaced before the first newcomer had ever run, which stopped all roots](bugs/second-replacement-passes-the-guard.md)
- [While the first of two name servers is silent, a machine that restarts does not rejoin](bugs/silent-name-server-keeps-a-machine-out.md)
- [After one stall in a save, `watch --state` prints nothing for ten times as long](bugs/slow-save-silences-a-watch.md)
- [The sealers' snapshot of a very large registry could not be sent](bugs/snapshot-outgrows-a-message.md)
- [After a repeated `invite --replace`, a pause of the new sealer and the death of another stop roots](bugs/spare-invitation-gives-up-the-successor.md)
- [A split that lacked the room to copy its upper half left the shard refusing puts and deletes](bugs/split-wedges-disk.md)
- [A node whose log was not being read froze at its next line](bugs/stalled-log-reader-freezes-node.md)
- [Repeating the manual's start loop made sealers forget a replacement, so no root came after the next full stop](bugs/start-loop-forgets-a-replacement.md)
- [A killed sealer does not count as stopped if its name also has a silent address](bugs/stopped-sealer-has-a-silent-address.md)
- [A publisher that once reached the wrong node under a name went on writing to it](bugs/swapped-addresses-capture-a-publisher.md)
- [After `--trust-disk` on emptied founding logs, the manual's steps do not start the registry](bugs/trust-disk-hides-the-founding-log.md)
- [After a first start with `--trust-disk` has waited for a sealer, no start without the flag gives a root](bugs/trust-disk-outlasts-a-first-start.md)
- [With `--trust-disk`, sealers back from first folders do not wait for the last whole log](bugs/trust-disk-passes-over-a-founding-log.md)
- [After a short outage, a TypeScript client's reads of large values waited for a silent seed a few at a time](bugs/ts-gets-queue-for-a-silent-seed.md)
- [One lying seed failed every read of a TypeScript client that also had an honest one](bugs/ts-liar-uses-up-honest-seed.md)
- [One node that stalled on a consistency proof blocked all of a TypeScript client's reads](bugs/ts-one-stalling-node-blocks-all-reads.md)
- [A node that answered a write with status 101 hung the Node.js publisher's call for good](bugs/ts-publisher-hangs-on-an-upgrade.md)
- [A wrong map from its first seed stopped all of the Node.js publisher's writes](bugs/ts-publisher-keeps-first-seeds-map.md)
- [The Node.js publisher kept sending to a primary that was cut off](bugs/ts-publisher-stuck-on-cut-off-node.md)
- [The Node.js publisher kept sending to a paused primary, call after call](bugs/ts-publisher-stuck-on-silent-primary.md)
- [A TypeScript watcher's reread forgot at each step that the link was slow, and never caught up](bugs/ts-reread-forgets-a-slow-link.md)
- [After a recovery, a TypeScript application could not resume its watch](bugs/ts-resume-fails-after-recovery.md)
- [A TypeScript watcher that was away past the window during a bulk load of small records never caught up](bugs/ts-watch-proves-changes-key-by-key.md)
- [A TypeScript watcher that was away past the window fetched every value again, and on a slow link never caught up](bugs/ts-watch-rereads-every-value.md)
- [Two archives that were left out kept an upgraded registry down](bugs/two-old-archives-stop-the-upgrade.md)
- [A second relay could stop all witnessed reads that one relay served](bugs/two-relays-starve-each-other.md)
- [With one machine of five dead, a restart of two others stopped roots until the operator named the dead node](bugs/two-sealers-of-five-restart-and-roots-stop.md)
- [After a full stop, three sealers wait for a successor whose `join` is unfinished, and that `join` waits for them](bugs/unfinished-join-blocks-a-full-start.md)
- [One object that the server could not read cost a rebuilt archive the later epochs of its volume](bugs/unreadable-object-blocks-a-rebuilt-archive.md)
- [An archive stores nothing more after a table of its index becomes unreadable](bugs/unreadable-table-stalls-an-archive.md)
- [A sealer's `join` that is finished after the upgrade makes a sealer that cannot start, and no root comes](bugs/upgrade-spoils-an-unfinished-join.md)
- [Writes whose connections were closed for room shut the write port until they were decided](bugs/waiting-writes-shut-the-write-port.md)
- [A watch hangs at a volume that will never open](bugs/watch-hangs-at-a-dead-volume.md)
- [A watch stopped for good before a pinned epoch that no node had any more](bugs/watch-stops-at-a-lost-epoch.md)
- [On a link that carries half a MiB in time, a watch never gets past an epoch that changed 1 MiB of one shard](bugs/watch-stuck-on-a-large-diff.md)
- [A watch on a slow link never got past an epoch whose changes took over 10 s to fetch](bugs/watch-stuck-on-slow-link.md)
- [Five minutes after the last root, `watch --until` does not start without `--since`](bugs/watch-until-needs-a-recent-root.md)

### Broken promise

- [A dishonest primary that could feign an excuse could let through only the transactions that are appealed](bugs/accomplice-excuses-a-censor.md)
- [An annex stayed for good on a sector that read only now and then](bugs/annex-stays-on-a-marginal-sector.md)
- [An archive served nothing after a start on a disk without free inodes](bugs/archive-cannot-start-without-inodes.md)
- [An archive went on after a failed fsync, and showed a statement that a power cut could take back](bugs/archive-goes-on-after-a-failed-fsync.md)
- [An archive needed about as much processor time as all the nodes](bugs/archive-needs-as-much-cpu-as-the-nodes.md)
- [An archived epoch could expire in the middle of an operator's export](bugs/archived-epoch-expires-under-export.md)
- [`--at` failed behind a front that passes only `/v1/`](bugs/at-fails-behind-a-v1-front.md)
- [`--at` failed if the only seed was an archive, whose handler panicked](bugs/at-fails-from-an-archive-alone.md)
- [Without the sealers' list, `--at` needed the header of every root since its time](bugs/at-needs-every-header-without-the-list.md)
- [`--at` failed if the first root was lost](bugs/at-needs-the-first-root.md)
- [In format 4, `--at` refused a client whose clock was over 10 s off, after an outage](bugs/at-refuses-after-an-outage.md)
- [One paused node made `--at` take 10 s](bugs/at-waits-for-a-paused-node.md)
- [While the first sealer is cut off from the others, an operator's `audit --full` pins nothing, and fails past the window](bugs/audit-unpinned-beside-cut-off-sealer.md)
- [While the first two sealers of five are silent, an operator's `audit --full` pins nothing, and fails past the window](bugs/audit-unpinned-beside-silent-sealers.md)
- [Copying one past cut could damage a replica's copy of a later pinned one](bugs/backfill-revives-a-key-past-its-overflow.md)
- [Under a lasting backlog, single commits waited until the load ended](bugs/backlog-starves-wide-transactions.md)
- [A backup that lacked a dead primary's last batch made a whole repair, if it heard of the seal before the other backup](bugs/backup-asks-before-its-helper-hears.md)
- [Backups lack the terms of the latest epoch, and spend 10 ms on a hedged read](bugs/backups-derive-terms-for-hedges.md)
- [One bad bit kept the only archive from being ready](bugs/bad-bit-keeps-an-only-archive-unready.md)
- [One bad sector kept a node's replicas from serving for four minutes](bugs/bad-sector-keeps-a-node-down.md)
- [Behind a plain balancer, one node that is down fails some TypeScript reads](bugs/balancer-gives-a-round-to-a-faulty-node.md)
- [`bench` called honest range proofs wrong in a registry that keeps history](bugs/bench-calls-ranges-wrong-under-history.md)
- [`bench --keys` splits names at spaces](bugs/bench-splits-names-at-spaces.md)
- [One run of `bench` counted 21 wrong answers that nobody could trace, and long runs ran out of memory before they compared anything](bugs/bench-wrong-answers-without-evidence.md)
- [When a copy of a sealer started beside the original, both exited](bugs/both-twins-of-a-sealer-exit.md)
- [An archive went on adding to a run whose beginning a second copy of it had deleted](bugs/broken-run-hides-behind-another.md)
- [A page did not pause for a front's 429](bugs/browser-cannot-see-retry-after.md)
- [In Chromium, some of 2,000 calls of `get` at once failed](bugs/browser-fails-many-gets.md)
- [In a browser 200 ms from a seed that lacks the shard, all of 500 calls of `get` at once fail](bugs/browser-gets-time-out-behind-referrals.md)
- [In a browser 200 ms from its front, nine in ten of 1,000 calls of `get` at once failed](bugs/browser-gets-time-out-in-its-queue.md)
- [After a bulk delete, `retain --disk` was not kept](bugs/budget-after-a-bulk-delete.md)
- [Beside full nodes, the Go client failed most of a burst of reads](bugs/burst-of-reads-is-shed.md)
- [A burst of transactions can make another publisher's plain writes miss a seal](bugs/burst-of-transactions-delays-plain-writes.md)
- [Bursts of writes kept a small hold from ending before it had filled a disk](bugs/bursts-hide-a-hold-that-fills-a-disk.md)
- [A busy key under a kept prefix starved the quiet keys of its shard](bugs/busy-kept-key-starves-quiet-ones.md)
- [A contended key got two honest primaries banned, and the shard could then not leave the third](bugs/busy-key-bans-honest-primaries.md)
- [Clients take a busy primary for a distant one, and swamp its backups](bugs/busy-primary-seems-far.md)
- [A busy TypeScript program dropped its appeal, or put off its refusal by half a minute](bugs/busy-program-spoils-its-appeal.md)
- [A former holder that had become a cache did not prove its own old epochs](bugs/cache-hides-a-former-holders-epochs.md)
- [A node that caches many shards searches the states of all for each page](bugs/caches-scan-all-states.md)
- [`chaos` passed a run whose service it had hardly judged](bugs/chaos-passes-by-excuse.md)
- [After a node's clock stepped back, it asked no sealer until the clock had caught up](bugs/clock-step-silences-the-sealers.md)
- [After the sealers' clocks are set back during an outage, nodes refuse a valid credential for five epochs more](bugs/clocks-set-back-in-an-outage.md)
- [A transaction could take far longer than the manual's 54 s](bugs/commit-outlasts-its-patience.md)
- [An honest primary lost shards for offers that were late everywhere](bugs/common-lateness-bans-a-primary.md)
- [When a node's clock jumps forward, as when a slow one is set right, it refuses valid credentials as `forbidden` until the next root](bugs/corrected-clock-refuses-credentials.md)
- [An archive that died while it sent a backlog left a hole, which a recovery took for damage](bugs/crash-leaves-a-hole-in-the-bucket.md)
- [A crowd's hedges fill the cores, and its reads stall for seconds](bugs/crowd-hedges-fill-the-cores.md)
- [A thousand readers of many keys took a node or an archive to twice its budget](bugs/crowd-of-large-reads-passes-budget.md)
- [A write port with more busy connections than places cuts writes off, and keeps newcomers waiting](bugs/crowded-write-port-cuts-writes.md)
- [One node that was cut off for two minutes made a fifth of all `put` commands fail](bugs/cut-off-node-fails-fresh-writes.md)
- [A sealer that was cut off kept `KeepersScarce` from firing](bugs/cut-off-sealer-hides-scarce-keepers.md)
- [One reply that was cut short ended a restore](bugs/cut-read-ends-a-restore.md)
- [A node that found its store damaged as it started repaired it without a word](bugs/damage-at-start-raises-no-alert.md)
- [If two pins need one damaged annex, the earlier is never mended, and its node never becomes ready](bugs/damaged-annex-keeps-pin-unmended.md)
- [One damaged `deputy.pem` fails every renewal, and `join` then retires a healthy sealer for one that cannot start](bugs/damaged-deputy-spoils-certificates.md)
- [A sealer whose root log was damaged was ready, and mended it only if somebody read it there](bugs/damaged-root-log-is-ready-and-unmended.md)
- [A volume that can never be copied whole kept its purged values on disk](bugs/damaged-volume-keeps-purged-values.md)
- [With a dead archive, short disks went on refusing puts](bugs/dead-archive-keeps-disks-full.md)
- [Transactions that waited for a dead shard delayed writes under a kept prefix](bugs/dead-partner-delays-kept-writes.md)
- [Writes to a shard that was down took the retries of shards that were back](bugs/dead-shard-takes-every-retry.md)
- [The deletion of the last folder that was set aside could stay unsynced](bugs/deleted-folder-stays-unsynced.md)
- [A server that denies reads of missing keys took a backup that no command could read](bugs/denied-read-hides-a-missing-key.md)
- [On dense nodes, most transactions and a third of kept writes were late at a load that plain writes bore](bugs/dense-nodes-make-transactions-late.md)
- [A dial holds a socket for every silent address of a name](bugs/dial-holds-a-socket-for-every-address.md)
- [A node with the advised disk ran short, and with small values could not take its records](bugs/disk-advice-too-small.md)
- [While DNS is down, `status` and forwarded reads fail, and so does failover](bugs/dns-outage-stops-failover.md)
- ["rack-1" and "Rack-1" were two failure domains, so one rack could hold a quorum](bugs/domain-in-two-spellings.md)
- [A drain moved replicas out of their site when the site's other node was away for ten seconds](bugs/drain-beside-restart-shares-a-site.md)
- [One connection that dripped stopped the backup, with no trouble named](bugs/dripping-read-stops-the-backup.md)
- [Against sealers of an earlier release, `export` waits 30 s to pin nothing, and other commands end with `EOF`](bugs/earlier-sealers-hang-up-on-an-operator.md)
- [A second invitation for a new machine ignored the domain of the first, so shards got two replicas on that machine](bugs/early-invitation-splits-a-machine.md)
- [A pulse that went out early could take a flood of reads to be over, and let its readers off for half a second](bugs/early-pulse-forgets-a-flood.md)
- [A browser could not read the refusal of a node that was starting](bugs/early-refusal-lacks-cors.md)
- [A new stream's wait for its echo upset `MaxCreditWait`](bugs/echo-upsets-max-credit-wait.md)
- [After one lost disk, the operator was sent to a needless recovery](bugs/emptied-sealer-says-the-log-is-gone.md)
- [A write with an empty Origin header was sealed](bugs/empty-origin-passes.md)
- [A hold could fill a node's disk with files that nothing counted](bugs/epoch-files-fill-a-disk.md)
- [Writes that a credential's expiry overtakes are refused with "may write any key"](bugs/expiry-in-mid-stream-is-misnamed.md)
- [Once a page had grown past 1 MiB, a node read the whole page again for each of its values, so export timed out](bugs/export-fails-on-grown-pages.md)
- [With every sealer silent, a few readers of old roots make `export` fail as `overloaded`](bugs/export-overloaded-beside-silent-sealers.md)
- [With witnesses required, `export` went on with a folder whose root no witness had cosigned](bugs/export-resumes-unwitnessed-root.md)
- [Each failed run of one export left another pin, so 64 retries kept anything else from being pinned](bugs/failed-exports-use-up-pins.md)
- [A mirror that could not copy its shard was kept, and stood in the way of others](bugs/failing-mirror-is-kept.md)
- [A mirror whose copies kept failing slowed its shard's readers for ever](bugs/failing-mirror-slows-readers.md)
- [A Go client that is a second's round trip from an HTTPS front can read nothing](bugs/far-https-front-fails-go-reads.md)
- [A reader that is over a second from two relays never gets a slow witness's cosignature](bugs/far-reader-misses-a-slow-witness.md)
- [A far or slow TypeScript reader never found a checkpoint that all its relays had](bugs/far-ts-reader-finds-no-common-checkpoint.md)
- [A relay's fast witness hid its slow one from a client that pools cosignatures](bugs/fast-witness-hides-a-slow-one.md)
- [An archive that copied from a damaged one never got the sound epochs after the damage](bugs/filler-skips-sound-epochs.md)
- [A backup that had only the first epoch was 57 years behind](bugs/first-epoch-dates-a-backup.md)
- [A machine could not return from its first folder once the sealers named there had been replaced](bugs/first-folder-after-sealers-replaced.md)
- [A client's first read could take twice `ReadTimeout`](bugs/first-read-takes-20s.md)
- [A new Go client's reads fail if thousands begin at once, and no relay has all the witnesses](bugs/first-reads-queue-at-divided-relays.md)
- [If sealer-1 is replaced while it is paused or cut off, it never stops](bugs/first-sealer-never-learns-it-retired.md)
- [A small node calls a shard that fits too large, and leaves it without a quorum for 16 s more](bugs/fitting-shard-is-called-too-large.md)
- [256 readers took an archive to eleven times its budget](bugs/flooded-archive-passes-memory.md)
- [`remove --force` took a node whose shards had only one other replica, for 6 s after another node had died](bugs/force-remove-stale-health.md)
- [A former holder that must stay holds up the shard's other releases](bugs/former-holder-holds-up-the-others.md)
- [A former holder is never refilled from the folder that it has set aside](bugs/former-holder-is-not-refilled.md)
- [After a shard had moved, forward=1 and a front refused epochs that were still in the window](bugs/forward-misses-former-holders.md)
- [Through the shipped front, one node that is cut off fails reads of sealed epochs as not sealed yet](bugs/front-fails-reads-beside-a-cut-off-node.md)
- [In a network split, a publisher behind a front fails writes to healthy shards](bugs/front-passes-a-cut-off-nodes-map.md)
- [A start on a full disk could take bytes for durable that were only in the file cache](bugs/full-disk-leaves-replay-undurable.md)
- [Full machines keep their primaries during a fault, while others have time](bugs/full-machines-get-no-relief-in-a-fault.md)
- [A node whose disk filled during writes never deletes the replicas that have moved away, and stays full](bugs/full-node-keeps-moved-replicas.md)
- [A full node seemed to have unlimited room after a silence](bugs/full-node-looks-roomy.md)
- [A write port that was full of idle connections closed those of distant publishers instead](bugs/full-port-drops-far-publishers.md)
- [An archive stopped backing up the root log before its disk was full](bugs/fullish-archive-stops-backing-up-roots.md)
- [On a slow link, `get` of a large value fails as `not_held`, while `get --keys-from` reads it](bugs/get-hedges-on-slow-link.md)
- [`GetMany` always failed on a slow link once its answers took over 10 s in all](bugs/get-many-fails-on-slow-link.md)
- [An unread file of steps stays after the node says that it goes](bugs/given-up-steps-stay.md)
- [On a slow uplink, the Go client refuses the writes that wait behind its first message](bugs/go-backlog-expires-behind-a-slow-message.md)
- [The Go client dropped the evidence of a fork](bugs/go-client-drops-the-evidence-of-a-fork.md)
- [In a network split, a Go client went back to a cut-off node's map, and failed writes to healthy shards](bugs/go-client-keeps-a-cut-off-nodes-map.md)
- [After one lookup of 150 ms, the Go client stays with whoever has a name's old address](bugs/go-client-stays-at-a-names-old-address.md)
- [The Go client never reaches a name's second address while the first is silent](bugs/go-client-stays-with-a-silent-address.md)
- [Go clients that had last read in different epochs shared nothing in a front's cache](bugs/go-crowd-misses-the-front-cache.md)
- [On a very slow uplink, the writes that the Go client sends first end `unknown`](bugs/go-first-message-outlasts-its-ids.md)
- [The Go client gives a new id to a write that it has signed, so a dishonest primary can apply it twice](bugs/go-renews-a-signed-write.md)
- [When pages grow for want of shard numbers, nodes pass their memory budget by more and more](bugs/grown-pages-pass-memory.md)
- [A publisher on one of the registry's machines could not write to that machine's node](bugs/guard-refuses-a-machines-own-node.md)
- [With very slow sealers, halved epochs starved transactions](bugs/halving-starves-transactions.md)
- [With `--value-column value_hash`, `import` applied an ordinary watch's deletes and none of its puts](bugs/hash-import-applies-only-deletes.md)
- [After an upgrade or a join, a node fetched no old header until it had every epoch of the window](bugs/headers-wait-for-missed-epochs.md)
- [An update of the chart takes a second machine down](bugs/helm-update-takes-two-machines-down.md)
- [Both backups took an honest primary for a censor](bugs/honest-primary-taken-for-a-censor.md)
- [One key that often got a large value needed twice the room of its history](bugs/hot-large-key-doubles-its-room.md)
- [The loss of a hot shard's primary made most of its reads late for seconds](bugs/hot-shard-failover-makes-reads-late.md)
- [With a proxy that is reached over TLS, every write failed](bugs/https-proxy-fails-writes.md)
- [`ready` does not name a bucket that hangs at a recovered sealer's first start](bugs/hung-bucket-hides-the-claim.md)
- [A node whose store hung stayed primary, and starved its shards of writes](bugs/hung-store-keeps-primaries.md)
- [After two idle minutes, a Go client's concurrent writes were refused as `id_too_old`](bugs/idle-client-id-too-old.md)
- [An idle node with the least memory budget always refused some JSON requests for many keys as overloaded](bugs/idle-node-refuses-many-keys.md)
- [An export could not bring a lost shard back once that had split, though nothing was written since](bugs/idle-split-spoils-export.md)
- [Request ids were lost once a split's parent had left, or beyond the 8 MiB that a repair carried](bugs/ids-go-with-a-parent-or-a-long-repair.md)
- [An import refused its remaining lines when the sealers stopped for 25 s](bugs/import-gives-up-while-sealers-restart.md)
- [An import that a rate limit stretched past two minutes gave up on the rest of the file](bugs/import-rate-limit-gives-up.md)
- [Over a slow uplink, an import ended hundreds of its lines as unknown](bugs/import-unknown-on-slow-uplink.md)
- [init ignored failure domains when it placed sealers, so one rack got three of five](bugs/init-puts-sealers-in-one-domain.md)
- [Halved epochs shortened bans, and an archive's patience](bugs/interim-seals-shorten-bans-and-holds.md)
- [While nodes kept failing over, interim seals shortened a request id's two minutes and the window's five](bugs/interim-seals-shorten-window.md)
- [A `join` that failed after the sealers had admitted it could not be finished once the invitation had expired](bugs/interrupted-join-expires.md)
- [An interrupted keep-history did not say that it had taken effect](bugs/interrupted-keep-history-says-nothing.md)
- [`issue` made a credential for a revoked name, which could never work](bugs/issue-of-a-revoked-name.md)
- [After a replacement, sealers with old disks took keepers that answered for silent ones](bugs/keepers-that-answer-count-as-silent.md)
- [An import refused files of a watch that the last release took](bugs/kept-files-cannot-mend-a-copy.md)
- [On a slow machine, some of 300 writes under a kept prefix ended `refused` with no fault](bugs/kept-writes-spend-patience-in-a-queue.md)
- [Steady kept writes starved a slow shard's transactions](bugs/kept-writes-starve-transactions.md)
- [A list with CR line ends and one LF was read as one key](bugs/key-list-with-mixed-line-ends.md)
- [A node that was killed during a repair came back without a value, and counted as whole](bugs/killed-repair-lacks-value.md)
- [A process outlives the `serve` that was killed](bugs/killed-serve-leaves-orphans.md)
- [After a watch was killed, its file never imported with success](bugs/killed-watch-spoils-its-file.md)
- [While every store lags, an epoch that is a few seals old is provable nowhere](bugs/lagging-stores-hide-recent-epochs.md)
- [`revoke --file` takes minutes over a file of 2,100 certificates, and then revokes none, at every try](bugs/large-bundle-is-never-revoked.md)
- [Large transactions that wait for a dead shard hold up their client's other transactions](bugs/large-parts-hold-up-other-transactions.md)
- [Large transactions wait behind their client's large ones for a dead shard](bugs/large-parts-wait-behind-large-ones.md)
- [After an outage of 10 s, a Go publisher of large values stays at one write for each node and epoch](bugs/large-values-crawl-after-an-outage.md)
- [A recovered node with large values goes far past its memory budget](bugs/large-values-pass-memory-in-a-recovery.md)
- [A last copy on a full disk was not copied](bugs/last-copy-on-a-full-disk-waits.md)
- [Retiring every seed by the manual left all configs unable to find the registry](bugs/last-seed-is-removed.md)
- [A node that had been paused refused valid writes as `bad_input`](bugs/late-node-calls-an-id-bad-input.md)
- [A node waits 1.5 s for a late notice, and its readers with it](bugs/late-notice-stalls-reads.md)
- [A peer that had been a second late did not get all its grace](bugs/late-peer-loses-its-grace.md)
- [A node that was down during an import and its pin stores the records twice, so on the advised disk it never becomes ready](bugs/late-pin-takes-room-twice.md)
- [A late retry of a failed condition ends unknown](bugs/late-retry-of-failed-condition-is-unknown.md)
- [A pin that was made after idle shards had moved kept the hold, and puts were refused](bugs/later-pin-keeps-the-hold.md)
- [A leader gave way on a complaint about a partition that had ended](bugs/leader-gives-way-on-a-stale-complaint.md)
- [Purged values stayed for ever in a bucket that an archive had left](bugs/left-bucket-keeps-purged-values.md)
- [Idle connections of publishers got every write over 16 KiB refused](bugs/light-writers-shut-out-large-values.md)
- [`get --keys-from` drops U+FEFF from the start of any key, and proves another key absent](bugs/listed-key-loses-its-mark.md)
- [While an archive was down, nodes grew past their memory budget](bugs/long-hold-fills-memory.md)
- [While a shard was lost, its newest archived epochs were refused](bugs/lost-shard-hides-the-archive.md)
- [A spare number whose slice of the opening key is lost keeps a full shard from ever splitting](bugs/lost-spare-slice-stops-splits.md)
- [Two rivals who published the same release could both exit with 7, and publish nothing](bugs/manifest-rivals-both-lose.md)
- [A read of many keys can fail later than its timeout](bugs/many-keys-outlast-the-read-timeout.md)
- [`get --keys-from` with `--node` overloads a small idle node by itself, and fails](bugs/many-keys-overload-an-idle-node.md)
- [A watch of over 256 names asked every shard in every epoch](bugs/many-names-ask-every-shard.md)
- [A second of failed reads on every replica lost the request ids of the last cut](bugs/mended-step-loses-ids.md)
- [Reads of one shard put its mirrors on nodes without room, whose own shards then refused puts](bugs/mirrors-fill-disks.md)
- [A misplaced block inside a WAL segment keeps a node from starting, or is replayed as its own](bugs/misplaced-block-in-the-wal.md)
- [A misplaced block at the head of a file keeps a process from starting](bugs/misplaced-block-stops-the-start.md)
- [A node that had moved was followed minutes after its ports opened](bugs/moved-node-waits-minutes.md)
- [With every sealer down, forward=1 and a front refuse epochs from before a shard moved and split](bugs/moved-past-needs-a-sealer.md)
- [A nearly full link goes on carrying multiproofs that are not used](bugs/narrow-link-carries-unused-multiproofs.md)
- [A gap in one archive kept a removed neighbour's purged values in the bucket](bugs/neighbours-gap-keeps-purged-values.md)
- [A new machine at a readdressed machine's old address silently takes its domain and site](bugs/new-machine-inherits-a-moved-domain.md)
- [nginx rejects the shipped front's file once the first or second node is taken out](bugs/nginx-rejects-a-list-without-its-first-node.md)
- [No alert reported a sealer that was behind or had lost data, or a pin without a copy](bugs/no-alert-for-sealers-or-pins.md)
- [After a power cut without sealers, clients found no archive](bugs/no-client-finds-the-archive-without-sealers.md)
- [A server without conditional puts passes every check, and fails the recovery](bugs/no-conditional-put-blocks-recovery.md)
- [With the sealers down, nothing could be read if no node happened to have cached the shard map](bugs/no-reads-without-a-cached-map.md)
- [With every sealer down, a node that had restarted could not prove epochs from before its restart](bugs/no-reads-without-the-map.md)
- [Close to --max-shards, a shard at three times --split-writes did not split, though a number was spare](bugs/no-split-near-max-shards.md)
- [A node that joined beside an archive did not get its failure domain](bugs/node-beside-an-archive-loses-its-rack.md)
- [A node was not followed while something at its old address took connections](bugs/node-not-followed-from-a-mute-address.md)
- [A node passed on what a sealer sent without checking it](bugs/node-passes-on-a-sealers-lie.md)
- [After a running sealer was replaced, a node went on reporting to it, and writes took up to 9 s](bugs/node-reports-to-retired-sealer.md)
- [With four of five sealers paused, nodes refused half of the requests that one sealer can answer](bugs/nodes-keep-asking-silent-sealers.md)
- [`invite` takes `127.4` or `127.0.0.04` for a new host](bugs/odd-address-counts-as-a-new-host.md)
- [A client that knew the hand-over still wrote to the old cluster](bugs/old-cluster-refuses-new-writes.md)
- [With a config from before `keep-history`, a range's delete stopped part of the way](bugs/old-config-stops-a-range-delete.md)
- [An archive that started from an old copy of its disk kept purged values](bugs/old-disk-misses-a-purge.md)
- [An earlier release's `join` tried for 30 s, and ended with EOF](bugs/old-join-ends-with-eof.md)
- [After a recovery, one surviving node made a quarter of all commands fail](bugs/old-node-fails-commands-after-recovery.md)
- [A sealer with an old disk sent the operator to a needless recovery](bugs/old-sealer-says-the-log-is-gone.md)
- [A watcher failed at a gap if a node's statement was a few epochs old](bugs/old-statement-stops-a-watcher.md)
- [A config from before `keep-history` passes the rehearsal, and cannot restore](bugs/older-config-cannot-restore.md)
- [The oldest archived epoch still expired under an export](bugs/oldest-epoch-expires-under-export.md)
- [One dead node of nine held up the first start after an upgrade](bugs/one-dead-node-holds-up-the-upgrade.md)
- [A short stall of the sealers made them shed transactions](bugs/one-late-seal-sheds-transactions.md)
- [One lying node kept a watch from resuming past the window](bugs/one-liar-ends-a-watch.md)
- [One part of a wide transaction could be sent 2,048 times for the price of one write](bugs/one-part-is-resent-on-the-whole-pass.md)
- [One small log that a start cannot read makes a node copy whole shards into memory, past its --memory](bugs/one-unread-log-copies-whole-shards.md)
- [After an overload, reads stay late on nodes that lead few shards](bugs/ordinary-reads-give-way-under-overload.md)
- [When all nodes are full, ordinary shards get caches, which fill them further](bugs/ordinary-shards-get-caches.md)
- [An archive that had sent nothing reported no trouble, if others' runs made a whole backup](bugs/other-archives-hide-a-first-upload.md)
- [After a restart, an outgrown node copies the shard that it had stopped following, and takes 2.5 times its --memory](bugs/outgrown-node-repairs-past-memory.md)
- [Two nodes that went on outgrowing their memory left the shards that they share without a quorum](bugs/outgrown-nodes-lose-a-shared-quorum.md)
- [Nodes whose pages have outgrown their memory refused deletes too, so the shard could never shrink](bugs/outgrown-nodes-refuse-deletes.md)
- [The manual's steps for the override stopped the nodes that they needed](bugs/override-steps-stop-the-nodes.md)
- [A backup on the archive's own disk was called backed up](bugs/own-disk-passes-for-a-backup.md)
- [Under a rate, a range's delete with an old config never got past a run of versions](bugs/paced-delete-stops-at-versions.md)
- [Anonymous reads of /v1/pages in JSON took a small node well past its memory budget](bugs/pages-json-passes-memory-budget.md)
- [An archive that lacks a shard in some epoch can never be removed](bugs/partial-epochs-block-removal.md)
- [In a partial outage, commands called a sound backup false and advised an old epoch](bugs/partial-outage-passes-for-forgery.md)
- [The sound shards of an epoch that was both partial and damaged were not copied](bugs/partial-rotten-epochs-not-copied.md)
- [A starved client's transactions end as `conflict`, because their parts keep missing each other](bugs/parts-fall-out-of-step.md)
- [A range or export fails if its own process is stopped for 10 s](bugs/paused-reader-fails-its-range.md)
- [With the sealers paused, a watch within the window stopped at a split](bugs/paused-sealers-stop-a-watch.md)
- [While the sealers were silent, requests for the status made the shipped nginx front refuse reads that the nodes could answer](bugs/paused-sealers-take-the-front-down.md)
- [A machine whose clock was years ahead refused its peers' valid certificates](bugs/peer-port-expires-by-its-own-clock.md)
- [`pin` exited with 0 for an epoch that no node could prove any more](bugs/pin-accepts-an-epoch-without-a-copy.md)
- [`pin` exited with 0 for an epoch that no node had, just after an election or with two members down](bugs/pin-is-confirmed-on-silence.md)
- [With a pin, added nodes do not end `memory_full`](bugs/pin-makes-added-nodes-useless.md)
- [Without sealers, a refusal may not name who keeps a pin from before a split](bugs/pin-referrals-assume-rising-numbers.md)
- [`pin` exited with 0 for an epoch that only a dead node might have](bugs/pin-rests-on-a-dead-holder.md)
- [With few pages, plain writes to the keys of some transactions slow all transactions](bugs/plain-writes-slow-all-transactions.md)
- [Nodes that were all at their limit of peers never gave a shard to a new node](bugs/planner-stops-at-limit-of-peers.md)
- [A power cut soon after a machine's first start empties its keys, and the manual's steps do not bring it back](bugs/power-cut-empties-first-folder.md)
- [After a power cut, nodes on sound disks reported damage](bugs/power-cut-reports-false-damage.md)
- [After a power cut, a watch's file could fail every import](bugs/power-cut-spoils-a-watchs-file.md)
- [After a preload, some nodes lead next to nothing for minutes, and the others cannot be relieved](bugs/preload-leaves-primaries-uneven.md)
- [A dishonest primary could let through only the transactions that are appealed](bugs/primary-offers-only-appeals.md)
- [A Node.js program with a wrong clock ended in the middle of its first write](bugs/publisher-exits-while-it-waits.md)
- [The manual's purge did nothing if the roots had paused in that minute](bugs/purge-after-a-pause-keeps-the-value.md)
- [In three cases a purge kept the value, and no command said so](bugs/purge-does-not-say-what-it-kept.md)
- [A `put` or `import` that begins while all nodes are starting gives up after under 2 s, not the documented 10](bugs/put-gives-up-on-starting-nodes.md)
- [A lone write stays with a primary that is cut off from its peers for 5 s or more after the failover, and can be refused](bugs/put-stays-with-a-cut-off-primary.md)
- [After a recovery, no Python answer equalled the check of its own receipt](bugs/python-receipt-differs-after-recovery.md)
- [The upper half of a quiet shard could not recall the request ids of its split](bugs/quiet-split-hides-ids.md)
- [An archive that was down when the disk budget was raised stayed over budget](bugs/raised-budget-is-missed-while-down.md)
- [Without sealers, an archive refused epochs that it kept](bugs/raised-retention-hides-kept-epochs.md)
- [Anonymous range reads of one shard took over half of the other shards' writes](bugs/range-flood-starves-other-writes.md)
- [A segment of a Go client's range can take twice `ReadTimeout` to fail](bugs/range-segment-gets-two-timeouts.md)
- [A publisher with several connections got more writes through one node than its rate](bugs/rate-limit-exceeded.md)
- [A front's rate limit failed bulk reads, and the client answered it with a flood](bugs/rate-limited-front-fails-bulk-reads.md)
- [`export`, `init` and `issue` fail on a volume that is mounted within a read-only system image](bugs/read-only-parent-fails-export.md)
- [No process starts from a volume that is mounted within a read-only system image](bugs/read-only-parent-stops-every-start.md)
- [`readdress` could put two replicas of a shard, or two sealers, on one machine](bugs/readdress-mixes-domains.md)
- [A machine whose archive and node were in two domains could not get a new address](bugs/readdress-refuses-a-machine-with-an-archive.md)
- [`status` failed while a sealer led that had been readdressed and had not moved yet](bugs/readdressed-leader-hides-from-status.md)
- [Past the peak, reads starve the batches, and the sealed rate stays down](bugs/reads-starve-batches-under-overload.md)
- [`ready` asked a machine's old address until it timed out, if the machine was readdressed while it was off](bugs/ready-asks-old-address.md)
- [`ready` says that the next machine can go, though that stops the roots](bugs/ready-passes-beside-a-dead-machine.md)
- [`serve` and `ready` passed over a node whose volume was not mounted, so a rolling restart took every node down](bugs/ready-skips-missing-process.md)
- [`/readyz` turned 503 on every node once the sealers stopped, so a load balancer dropped nodes that still served reads](bugs/readyz-fails-without-sealers.md)
- [Behind a front, `--at` refused a time that had just passed](bugs/recent-time-refused-behind-a-front.md)
- [A live cache refused a key whose owner and neighbours were dead](bugs/referral-to-dead-caches.md)
- [A shard without a quorum took up to 55 s to refuse a client that had connections to it](bugs/refusal-waits-for-a-silent-node.md)
- [An epoch that was refused for damage was not reported as a gap](bugs/refused-epoch-is-no-gap.md)
- [Reads that busy holders refused all went on to the seeds](bugs/refused-reads-swamp-the-seeds.md)
- [A refused PUT or DELETE had no Retry-After](bugs/refused-write-lacks-retry-after.md)
- [Refused writes pass a publisher's rate](bugs/refused-writes-pass-the-rate.md)
- [A witness that fails for five seconds fails reads, above all beside a silent relay](bugs/relay-is-not-asked-after-a-witness-failed.md)
- [After a power cut, a node that had led few shards took all that it held](bugs/relieved-node-takes-all-shards.md)
- [`shardroot_cluster_nodes_down` counted every removed node, for ever](bugs/removed-node-counted-down.md)
- [`join` in a removed node's folder says that it has joined](bugs/removed-node-says-it-has-joined.md)
- [If only some keys were archived, a removed archive's objects were never deleted](bugs/removed-range-archive-keeps-purged-values.md)
- [`credential accept` of a renewal never added a second kept prefix](bugs/renewal-misses-a-kept-prefix.md)
- [A renewed credential was ignored if the bucket's name had a final slash](bugs/renewed-credential-is-ignored.md)
- [Two credentials of one name did not share a rate if their rates differed, so lowering a rate raised it](bugs/renewed-name-adds-its-rates.md)
- [Repairs beside a pin can lose the request ids from before a split](bugs/repair-beside-a-pin-loses-ids.md)
- [A node that learned of deletes by a repair kept the deleted records on its disk](bugs/repair-keeps-garbage.md)
- [A repeated request could close the connection that had just answered it](bugs/repeat-closes-its-own-connection.md)
- [`DataDamaged` does not fire for damage that a start finds, if the run before had counted as much](bugs/repeated-damage-raises-no-alert.md)
- [A member that was storing its replayed batches did not count as starting](bugs/replaying-member-is-not-starting.md)
- [A node that has not heard of a new pin counts as a copy of it](bugs/report-from-before-a-pin-counts-as-a-copy.md)
- [A shard came back from an archive without its pinned epochs](bugs/rescued-shard-lacks-its-pins.md)
- [A restart between an attestation and a repair could lose the cut's request ids](bugs/restart-before-repair-loses-ids.md)
- [Restarting a machine while one of its nodes is drained moves all that node's replicas out of their site](bugs/restart-in-a-drain-shares-a-site.md)
- [After a restart of all under load, nodes pass --memory by up to 71%](bugs/restart-passes-memory.md)
- [A relay that restarted when sealing had stood for five minutes served no cosignature](bugs/restarted-relay-serves-nothing-in-an-outage.md)
- [`restore` into a larger registry fails at every run if reading one part takes longer than the proof window](bugs/restore-outlasts-the-window.md)
- [A machine that returned from its first folder ran its retired sealer for ever, and was never ready](bugs/retired-sealer-returns-for-ever.md)
- [A retired sealer ran on if the sealers that it knew had all moved or gone](bugs/retired-sealer-whose-peers-moved.md)
- [With every sealer down, a client could not read from nodes that had restarted since its last read](bugs/returning-client-needs-a-sealer.md)
- [A machine that was gone gets all its shards back with one seal](bugs/returning-machine-gets-all-its-shards.md)
- [A shard that returns to a restarted node counts as damage to its disk](bugs/returning-shard-counts-as-damage.md)
- [`revoke --file` revoked only the first certificate of a bundle, and reported success](bugs/revoke-takes-first-of-a-bundle.md)
- [A revoked publisher was told "forbidden: NAME may write any key"](bugs/revoked-publisher-is-told-its-rights.md)
- [`revoke --file` on a publisher's old certificate also revoked its renewal, for good, and did not say so](bugs/revoking-old-file-ends-renewal.md)
- [`roll.sh` deletes a pod without a node while another pod's sealer is down](bugs/roll-deletes-a-needed-sealer.md)
- [A pod is evicted beside one whose sealer is down](bugs/roll-evicts-beside-a-full-pod.md)
- [A rollback never replaces two pods that cannot start](bugs/roll-never-ends-a-bad-update.md)
- [--save exited with 0 without writing to an open file that has no name, and failed on a mounted file](bugs/save-misses-open-or-mounted-file.md)
- [Each scarce epoch costs two reads of the whole shard](bugs/scarce-epochs-reread-the-shard.md)
- [One object that failed to be read hid the damage of all after it](bugs/scrub-ends-at-the-first-failure.md)
- [While sealing stalled, attestations took sealers far past their budget](bugs/sealer-backlog-passes-memory.md)
- [A sealer went on after a failed fsync while it mended its old roots](bugs/sealer-outlives-failed-sync-of-a-mend.md)
- [Sealers outgrew a small budget, and service collapsed with no fault](bugs/sealer-passes-its-budget.md)
- [When one sealer's clock jumps forward just before a root, its nodes refuse valid credentials as `forbidden` until the next](bugs/sealers-clock-step-refuses-credentials.md)
- [With two witnesses that take a few seconds, a second relay makes most witnessed reads fail](bugs/second-relay-fails-slow-witnesses.md)
- [A seed of the simulation did not always replay exactly, once a cache of the read path was full](bugs/seed-did-not-replay.md)
- [Several `remove` commands at once take all of a config's seeds, and then no command finds the registry](bugs/seeds-removed-at-once.md)
- [One `remove` after another takes all of a config's seeds, and then no command finds the registry](bugs/seeds-removed-in-a-row.md)
- [After a power cut, one shard was served by no member until a sealer returned](bugs/shard-unserved-without-sealers.md)
- [An overloaded node shared its room among connections, so a publisher with eight got eight shares](bugs/shares-go-by-connection.md)
- [An idle leader shed half of what three nodes could take](bugs/shedding-halves-a-small-registry.md)
- [Transactions on few nodes are never shed, and a light publisher pays for a heavy one](bugs/shedding-is-unfair.md)
- [On a slow link, a range with a limit of 100 or less fails, while the same records are read with a higher limit](bugs/short-range-fails-on-slow-link.md)
- [With a short window, a retry inside its two minutes ended `unknown`](bugs/short-window-loses-ids.md)
- [A server that adds to Accept-Encoding refused every signature](bugs/signed-encoding-locks-out-google.md)
- [A few silent connections made a write port that was short of files cut a fifth of its publishers in mid-write](bugs/silent-connections-cut-publishers.md)
- [Silent connections still cut a few publishers in mid-write, if publishers hold 97% of a write port](bugs/silent-connections-cut-the-last-publishers.md)
- [While the first of two name servers is silent, the Go client's calls fail](bugs/silent-name-server-fails-go-calls.md)
- [While the first of two name servers is silent, the Node.js publisher can write nothing](bugs/silent-name-server-fails-ts-writes.md)
- [While one of two relays is silent, Go clients fail every read that waits over a second for its witness](bugs/silent-relay-fails-go-reads.md)
- [An operator's command buries a sealer's reason, or loses it if another sealer is down](bugs/silent-sealer-hides-anothers-reason.md)
- [While one shard is silent, a Go client's ranges of other shards wait for tens of seconds](bugs/silent-shard-stalls-other-ranges.md)
- [If the body of `POST /v1/keys` takes over 7 s, every key that another node holds is `unavailable`](bugs/slow-body-loses-other-holders.md)
- [A node's slow clock silenced the alert that sealing has stopped](bugs/slow-clock-hides-sealing-stopped.md)
- [A put that the server was still taking counted as silence](bugs/slow-put-passes-for-silence.md)
- [With a slow witness, a Go client's first write after two idle minutes was refused](bugs/slow-witness-fails-rare-writes.md)
- [With a witness that took longer than an epoch, a watch fell ever further behind, and then skipped changes](bugs/slow-witness-makes-watch-skip.md)
- [An archive refused reads while its disk's writes hung](bugs/slow-writes-end-the-lease.md)
- [With witnesses that take 9 s, a Go client's first read can time out](bugs/slowest-witnesses-outlast-reads.md)
- [A bucket that was emptied slowly was mended only in part](bugs/slowly-emptied-bucket-stays-unmended.md)
- [A pin that is too large for a small member never gets its third copy, and that node is never ready and does not say why](bugs/small-node-never-copies-a-large-pin.md)
- [Two small nodes passed all their replicas to each other for as long as a pin fitted neither, and were said to have a full disk](bugs/small-nodes-trade-replicas-over-a-pin.md)
- [A small node that takes an outgrown node's place copies the shard that does not fit, and takes 2.3 times its --memory](bugs/small-successor-copies-past-memory.md)
- [A transaction was given up at a sound shard while another of its shards failed over](bugs/sound-shard-gives-up-a-transaction.md)
- [With no fault, an import gave up lines when their shard split](bugs/split-fails-a-paced-import.md)
- [While all shards split, up to 12% of another publisher's writes were late](bugs/splits-make-others-late.md)
- [A first block that 4e21f80 wrote for another registry is replayed as a node's own steps](bugs/stale-block-of-a-release-outranks-the-seal.md)
- [A block of an earlier registry in the log of steps keeps a replica from being repaired](bugs/stale-block-outranks-the-seal.md)
- [A first block of an earlier registry keeps a sealer or a node from starting](bugs/stale-first-block-stops-the-start.md)
- [After a recovery, one stale relay failed every command of a witnessed client](bugs/stale-relay-fails-every-command.md)
- [After a stall, a node's write window stayed narrow for four idle epochs](bugs/stall-narrows-the-window-for-long.md)
- [A near replica's short stalls sent its readers to distant primaries](bugs/stalls-send-reads-abroad.md)
- [`status` through another registry's front blames the sealers, and exits with 1](bugs/status-blames-sealers-for-a-wrong-front.md)
- [While the sealers wait for a node after a full stop, `status` exits with 4 and names nobody](bugs/status-is-refused-after-full-stop.md)
- [A stray file in `issued/`, such as the `._NAME.pem` of macOS, makes `revoke` fail for every credential](bugs/stray-file-blocks-revoke.md)
- [A node could make a client save receipts and watch states that never verify](bugs/stripped-successions-spoil-receipts.md)
- [A dead node's replica was not made anew if the node first chosen for it could not copy](bugs/stuck-learner-blocks-rescue.md)
- [A primary that ran only now and then kept its shards while the budget of failovers was spent](bugs/stuttering-primary-keeps-its-shards.md)
- [Two processes could be given one address, spelt in two ways](bugs/taken-address-in-another-case.md)
- [Three scripts of fixed bugs failed at times](bugs/three-old-scripts-fail-at-times.md)
- [After a restart or a burst, transactions failed for as long as the load lasted](bugs/transactions-collapse-at-full-size.md)
- [On shared cores, transactions make over 1% of reads late](bugs/transactions-make-reads-late.md)
- [Transactions overdrew a publisher's rate by minutes' worth at once](bugs/transactions-pass-the-rate.md)
- [A crowd of TypeScript reads gave up on the overload that it had caused](bugs/ts-crowd-gives-up-on-its-own-overload.md)
- [`deleteRange` rejected as if it had sent nothing, after deleting records](bugs/ts-delete-range-rejects-after-deleting.md)
- [An unsigned log size held a witnessed TypeScript read for 30 s](bugs/ts-false-size-stalls-witnessed-read.md)
- [One TypeScript client's calls of `get` for large values overloaded an idle cluster, and failed](bugs/ts-gets-overload-an-idle-cluster.md)
- [After one failed read, a TypeScript client's calls of `get` for large values overload an idle node again](bugs/ts-gets-step-aside-past-their-bound.md)
- [Large values for several nodes all time out together on a slow uplink, and end `unknown`](bugs/ts-large-values-share-a-slow-uplink.md)
- [In Node.js, unanswered lookups of one seed's name keep a publisher from the other seeds](bugs/ts-lookups-queue-behind-a-dead-name.md)
- [In Node.js 20, the TypeScript client never saw a `not_held` reply to a POST](bugs/ts-post-loses-referrals.md)
- [Over a slow uplink, the Node.js publisher stores nothing of a large call, and ends it all as `unknown`](bugs/ts-publisher-fails-on-slow-uplink.md)
- [Of 2,000 puts that one Node.js publisher started at once, half were refused by an idle cluster](bugs/ts-publisher-many-puts-refused.md)
- [Two minutes after its first seed was cut off, the Node.js publisher's writes were refused](bugs/ts-publisher-refused-while-first-seed-cut-off.md)
- [While one node is paused, a busy Node.js publisher ends writes as `refused` without trying the new primary](bugs/ts-publisher-refuses-beside-paused-node.md)
- [One write to a paused node keeps the Node.js publisher from retrying the rest of the call](bugs/ts-publisher-skips-retries.md)
- [The Node.js publisher sent a write after `close()`, if its connection was still being made](bugs/ts-publisher-writes-after-close.md)
- [The TypeScript client told caches not to answer](bugs/ts-reads-bypass-caches.md)
- [Once an application required a new witness, the TypeScript client refused its own stored state](bugs/ts-state-refused-after-new-witness.md)
- [A TypeScript read waited for a silent relay once for each seed, and blamed the nodes](bugs/ts-waits-for-relay-once-per-node.md)
- [A saved TypeScript watch never resumed once the config required another witness](bugs/ts-watch-refused-after-new-witness.md)
- [While its first seed was cut off, a TypeScript watcher fell behind and skipped changes](bugs/ts-watch-skips-behind-cut-off-seed.md)
- [The Node.js publisher spends a write's patience on the lookup of a dead primary's name](bugs/ts-write-waits-for-a-dead-primarys-name.md)
- [While no sealer was up, a refusal might not name the node that has an old epoch](bugs/twelve-referrals-hide-a-holder.md)
- [Copies of sealers ran beside their originals for ever](bugs/twin-sealers-never-exit.md)
- [Under serve, two copies of one node threw each other out for ever](bugs/twins-take-turns-under-serve.md)
- [Two archives with different bad blocks did not mend each other](bugs/two-damaged-archives-never-mend.md)
- [If one old root was lost, neither of two dead sealers of five could be replaced](bugs/two-dead-sealers-cannot-be-replaced.md)
- [Draining two nodes at once put two members of a shard in one site](bugs/two-drains-share-a-site.md)
- [A node invited onto a machine could count as another failure domain, so shards got two replicas on one machine](bugs/two-replicas-on-one-machine.md)
- [Two small members of a shard copy a pin that larger nodes made, and take two to three times their --memory](bugs/two-small-nodes-copy-a-pin-past-memory.md)
- [A node's probe, and the shares of the opening key, took two spellings of a host for two machines](bugs/two-spellings-hide-a-shared-machine.md)
- [One sealer's wrong root could replace the backup's good ones](bugs/unchecked-roots-replace-good-blocks.md)
- [A sealer's volume that was not mounted kept the machine's nodes from starting](bugs/unmounted-sealer-volume-stops-the-machine.md)
- [A sealer does not start if its `deputy.pem` cannot be opened](bugs/unopenable-deputy-stops-a-sealer.md)
- [A node that has restarted a few times keeps its primaries for minutes after clients can no longer reach it](bugs/unreachable-node-waits-out-a-handback-gap.md)
- [A node that could not read the export in its `restore` folder said nothing](bugs/unreadable-parts-ignored.md)
- [Revoked and expired credentials kept their places among the 1,024 for unsigned writes](bugs/unsigned-list-fills-for-good.md)
- [Eight small statements of the manual were untrue, and the documents disagreed with each other](bugs/untrue-statements.md)
- [After splits the upgrade needed far more room than a fifth of the store and 1 GiB](bugs/upgrade-needs-more-room.md)
- [After an upgrade, nodes served an empty shard map until the sealers resumed](bugs/upgraded-node-serves-an-empty-map.md)
- [`init --sample` reads a file in UTF-16 as other keys, so all the real ones fall in one shard](bugs/utf16-sample-is-misread.md)
- [A value stayed for good on a sector that read only now and then](bugs/value-stays-on-a-marginal-sector.md)
- [After a recovery, a volunteer who joins again gets two nodes on the same ports](bugs/volunteer-rejoins-beside-its-old-node.md)
- [Damage that a start finds in the WAL raises no alert](bugs/wal-damage-is-not-counted.md)
- [While a node's store is slow its WAL is never trimmed, and its next start reads it all into memory](bugs/wal-outgrows-memory.md)
- [`watch` exited with 1 if the nodes were away when it started without a saved state](bugs/watch-exits-at-start.md)
- [`watch --keys-only` printed no hashes without `--json`](bugs/watch-keys-only-has-no-hashes.md)
- [Beside one silent node, a watch of many shards that resumes from before the window takes minutes, or never does](bugs/watch-never-resumes-beside-silent-node.md)
- [A request to watch many wide spans had no time limit](bugs/watch-outlasts-the-read-limit.md)
- [With every sealer down, a watch that was away for longer than the window cannot resume](bugs/watch-past-window-needs-a-sealer.md)
- [After `kill -9` and a long absence, a resumed watch never reported the delete of a key that it had printed](bugs/watch-resume-keeps-deleted-key.md)
- [Five minutes after the last root, a watch that names both of its epochs does not move](bugs/watch-stops-at-a-stale-root.md)
- [On a slow link the write window grew until writes were late, and then collapsed](bugs/window-overshoots-a-slow-link.md)
- [With witnesses in the config, a sound bucket is called a bad proof](bugs/witnessed-config-refuses-the-bucket.md)
- [A client that required witnesses could read nothing from an archive that was cut off from the sealers](bugs/witnessed-reads-fail-at-a-lagging-archive.md)
- [A node's window of writes grows while nothing is sealed](bugs/write-window-grows-without-seals.md)
- [After a power cut, a Go client of a large registry reported writes minutes late, or never caught up](bugs/writes-hang-after-a-power-cut.md)
- [A node whose clock is days out refuses valid credentials as `forbidden`, and keeps its primaries](bugs/wrong-clock-refuses-good-credentials.md)
- [A stored version that agreed with itself, but was not the sealed one, counted as a copy of a pinned epoch for ever](bugs/wrong-pinned-cut-counts-as-a-copy.md)
- [A half that shrank before its first report never merged](bugs/young-half-never-merges.md)

## Design

- [The speed work as a whole, against b9282241](against-b9282241.md)
- [The whole system against v0.1.0](against-v0.1.0.md)
- [Backups that do not read their disks](aids.md)
- [Appeals against a primary that ignores a write](appeals.md)
- [Should an archive that is behind slow the publishers?](archive-brake.md)
- [What an archive reports, deletes and borrows](archive-reports.md)
- [Archives](archive.md)
- [Promises that changed since b9282241, and text that disagreed](audit-of-the-promises.md)
- [Which changed fault tests were eased](audit-of-the-tests.md)
- [A backfill beside live writes](backfills.md)
- [Backups](backups.md)
- [The bake-off](bake-off.md)
- [The baseline](baseline.md)
- [When batches close](batch-schedule.md)
- [Measuring the dense, crowd and small-node shapes](benchmark-shapes.md)
- [A bound on all new generations](bounded-generations.md)
- [Bounding a client's reads](bounded-reads.md)
- [The browser client and the status page](browser-client.md)
- [Backing up to a bucket](buckets.md)
- [Caches of proven pages](caches.md)
- [Placement by measured capacity](capacity.md)
- [Catching up after a restart or a wipe](catching-up.md)
- [Changes since b9282241, in full](changes-since-b9282241.md)
- [An archive that costs a quarter of the nodes](cheap-archive.md)
- [Proofs that are cheap at any epoch and on any replica](cheap-proofs.md)
- [An independent check after the work on speed](check-after-speed.md)
- [The leader's choice of transactions, in a job](choice-in-a-job.md)
- [Repair by risk](churn.md)
- [Bringing CI under twelve minutes](ci-time.md)
- [The client: retries, freshness and speed](client.md)
- [Whose clock dates a root](clocks.md)
- [A closed connection counts until its request ends](closed-connections.md)
- [What a read of the registry mix costs under writes](cold-reads.md)
- [A write whose page is not in memory](cold-writes.md)
- [Combs, and what else was tried on a write's curve work](combs.md)
- [Implementing the commitment](commitment.md)
- [Strangers' connections](connections.md)
- [A chart for Kubernetes](containers.md)
- [What the copy of a lost node's shards costs](copying-a-shard.md)
- [What the fixes since 4e21f80 cost](cost-of-the-fixes.md)
- [What keepers, typed batches and transactions cost a plain write](cost-of-the-redesigns.md)
- [What the work on speed cost](cost-of-the-speed-work.md)
- [A crowd's reads, and its credit](crowd-reads.md)
- [What was left in the curve, and what its memory is worth](curve-costs.md)
- [The curve kernel](curve-kernel.md)
- [Kept history in dated batches](dated-batches.md)
- [What a dense write still costs, and large values](dense-memory.md)
- [Dense nodes on real machines](dense.md)
- [Who may go, and the window's copies](departures.md)
- [Dividing the node into parts](dividing-the-node.md)
- [Dividing the sealer into parts](dividing-the-sealer.md)
- [Dividing the store, and using the field's words](dividing-the-store.md)
- [Leaving one cluster after a recovery](ending-the-old-cluster.md)
- [A copy is exact, or it says how to mend it](exact-copies.md)
- [How an archive learns what expired while it was down](expiring-while-down.md)
- [Failed reads](failed-reads.md)
- [Failed requests to a bucket](failed-requests.md)
- [Failover inside an epoch](failover.md)
- [Pages of their own for favoured parts](favoured-pages.md)
- [Feeding many caches from busy members](feeding-caches.md)
- [A node that is nearly full closes fewer batches](fewer-batches.md)
- [The final checks](final-check.md)
- [A registry starts once](first-start.md)
- [What a nearly idle node pays](fixed-costs.md)
- [Credit from the socket to the store](flow-control.md)
- [Who had a key at an old epoch, while no sealer can say](former-holders.md)
- [Raft among boots: the sealers' side of the keepers](founding.md)
- [Reading through one URL](front.md)
- [What a client makes of a proxy's replies, and where nodes may send it](fronts.md)
- [Why recovery did not end at scale](full-recovery.md)
- [The curve's work on full shards](full-shards.md)
- [Toward 3 billion records](full-size.md)
- [What a write still costs between its parsing and its fold](garbage-and-copies.md)
- [Lone reads are gathered in the node](gathered-reads.md)
- [Making copies, mirrors and splits give way](giving-way.md)
- [A second round for a backlog of transactions](halved-epochs.md)
- [Handing a registry over](handover.md)
- [Who decides that versions are hidden](hiding-versions.md)
- [The history checker and the fault runner](history-checker.md)
- [The hot shard at 100,000 proofs a second: the rate, but not the latency](hot-shard.md)
- [Why a hot shard began slowly](hot-start.md)
- [Requests that were half understood](http-preconditions.md)
- [The cost of HTTP](http.md)
- [The independent record, with a bucket and a hand-over](independent-record.md)
- [Taking a write in and passing it on](intake.md)
- [Keepers: a few nodes record the end of the sealers' log](keepers.md)
- [Every version of a key](kept-history.md)
- [An independent check with merges, archives and copies of sealers](last-check.md)
- [The six-core peak against b9282241, on a machine of its own](last-comparison.md)
- [Timings of f68a0087, and of its new features](last-timings.md)
- [Closing batches as late as the cores allow](late-batches.md)
- [Why reads were late on idle machines](late-reads.md)
- [Leads that nobody has followed](leads.md)
- [Each role at its least budget, with 8,192 shards](least-budgets.md)
- [Reading the code against its libraries](library-review.md)
- [Histories that the sealers cannot tell apart](look-alikes.md)
- [Many keys against one root, and the newest N](many-keys.md)
- [A crowd's write, and 100,000 publishers](many-publishers.md)
- [Membership](membership.md)
- [Holding a node to its memory budget](memory.md)
- [Noticing and mending damage in archives](mending-archives.md)
- [Mending a stored version](mending.md)
- [Merging shards, and using their numbers again](merges.md)
- [Mirrors](mirrors.md)
- [Monitors and witnesses](monitors.md)
- [Reading from the nearest copy](nearest-copy.md)
- [A newcomer's trial of the manual](newcomer.md)
- [The node as a pipeline, with one window](node-pipeline.md)
- [Seeing trouble](observability.md)
- [Offers and dated batches go before plain writes](offers-first.md)
- [One account of memory](one-account.md)
- [One commitment for all of a shard's offers](one-commitment.md)
- [One measured delay for each node](one-delay.md)
- [Running only one format](one-format.md)
- [A hot shard's mirrors come in one wave](one-wave.md)
- [One way in for a proof](one-way-in-for-a-proof.md)
- [Opening terms: when to make them, and which to keep](opening-terms.md)
- [Verifying from Python and C](other-languages.md)
- [Fitting what kernels, balancers and other tools expect](outside-habits.md)
- [Overload with reads](overload-with-reads.md)
- [Overload](overload.md)
- [A store built around pages](page-store.md)
- [Making a shard's pages from an export's](pages-of-an-export.md)
- [Pages: the digest and the proof layout](pages.md)
- [A pairing in lanes](pairing.md)
- [When a watcher passes over epochs, and where it goes on](passing-gaps.md)
- [Keeping acknowledgements in time on full cores](peak.md)
- [The TypeScript client on a phone](phone-client.md)
- [Copies of the past](pins.md)
- [Placement at 1,000 machines](placement.md)
- [Where the first 90 s after a power cut go](power-cut.md)
- [A simulation in which work has a price](priced-simulation.md)
- [The production shape on many machines](production-runs.md)
- [A write's outcome is proven, or it is unknown](proven-outcomes.md)
- [How the clients get a proven outcome for each write](proven-writes.md)
- [Publishers](publishers.md)
- [A start that takes writes at once](quick-start.md)
- [A node costs what it does](quiet-nodes.md)
- [Rakes: memory for additions, and what else the curve gave](rakes.md)
- [What is left of a read's cost](read-floor.md)
- [One limit on reads](read-limits.md)
- [The read path](read-path.md)
- [Serving reads after a restart while no sealer is up](reads-without-sealers.md)
- [Moving replicas](rebalancing.md)
- [Whether service comes back while the load lasts](recovery-benchmark.md)
- [A replica's recovery as a package](recovery-package.md)
- [What a recovery does before it signs](recovery-plan.md)
- [Coming back under load](recovery-under-load.md)
- [Refusing reads at once](refusing-reads.md)
- [Repair](repair.md)
- [Replication without shard elections](replication.md)
- [Request ids that a backup can rely on](request-ids.md)
- [A lost shard comes back from an archive](rescue-from-archives.md)
- [Sending a write again](resending.md)
- [Keeping the heads of led shards in memory](resident-heads.md)
- [What a dense node's return costs](restart-cost.md)
- [What a retired sealer's key can still vouch for](retired-keys.md)
- [A budget for retries](retry-budget.md)
- [Upgrades without a stop](rolling-upgrades.md)
- [The root log](root-log.md)
- [The runs of commit 4e21f80, beside v0.1.0](runs-4e21f80.md)
- [A loaded node finishes its start before it takes its load](rushed-start.md)
- [Many small nodes](scale.md)
- [One scheduler for a node's cores](scheduler.md)
- [A fixed schedule of seals](seal-schedule.md)
- [From a seal to its notices](seal-to-notice.md)
- [A sealer that comes back](sealer-recovery.md)
- [The sealers](sealers.md)
- [What a search by time can promise](searching-by-time.md)
- [The six-core peak against b9282241, a second time](second-comparison.md)
- [Setting the store aside](setting-aside.md)
- [Whose transactions are shed](shedding.md)
- [Signed writes](signed-writes.md)
- [Simulating the cluster](simulation.md)
- [When a hold is worth ending](size-of-the-hold.md)
- [Rounds on slow disks](slow-rounds.md)
- [Speed: the bottlenecks, in the order they were met](speed.md)
- [Fewer bytes for each write](spills.md)
- [One cure for four losses at a split](split-recovery.md)
- [Splitting shards](splits.md)
- [A hot shard among stalling machines](stalling-caches.md)
- [A statement with each root](statements.md)
- [A hot shard needs no work ahead of the seal](steady-hot-shard.md)
- [Storage](storage.md)
- [The page store's rival: heads as rows of Pebble](store-rivals.md)
- [The store's second pass: sheets and places](store-speed.md)
- [Workloads that are hard on a store, against v0.1.0](store-workloads.md)
- [Reads that stray to backups](stray-reads.md)
- [Strides for shards that are too slow to offer in one epoch](strides.md)
- [One rule for replacing a primary](succession.md)
- [A successor starts with its terms](successors-terms.md)
- [Ordinary hosts](surroundings.md)
- [The survey, and deletions](survey-and-deletions.md)
- [Keeping the limits on full cores](tails.md)
- [Ten thousand nodes and more](ten-thousand-nodes.md)
- [Curve work that waits for a reader](term-checks.md)
- [When a little garbage is worth a fold](thin-garbage.md)
- [Thirty thousand nodes](thirty-thousand-nodes.md)
- [Trails: a keeper takes only marks that extend its own](trails.md)
- [Transactions in the sealers and the clients](transaction-clients.md)
- [What 10,000 transactions a second cost the leader](transactions-at-full-size.md)
- [Transactions across shards](transactions.md)
- [The transport, and giving a state machine its cores](transport.md)
- [The first seconds of a hot shard](turning-hot.md)
- [Which transactions the shards offer from a backlog](turns.md)
- [A clock for the TypeScript tests](typescript-test-clock.md)
- [Five failures of tests that nobody had explained](unexplained-failures.md)
- [Upgrading from v0.1.0, and files from later releases](upgrade.md)
- [A stranger can join, and cannot hurt by accident](volunteers.md)
- [A watch's cost goes with its changes](watch-log.md)
- [Watching names, and catching up in one step](watching-names.md)
- [Where the time goes at the full size](where-the-time-goes.md)
- [Who ends the hold](who-ends-the-hold.md)
- [A client that writes to thousands of nodes](wide-clients.md)
- [Making a refusal true](withdrawals.md)
- [Which key a witness trusts](witness-keys.md)
- [Work that grows with the nodes](work-that-grows-with-the-nodes.md)
- [The CPU of a write](write-cost.md)
- [One stream to each node, and credit](write-stream.md)
- [Writes travel in company](writes-in-company.md)
