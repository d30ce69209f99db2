#!/usr/bin/env bash
# Shows that the tests' checks can fail. It removes one safeguard at a time, through a
# build overlay that leaves the checkout as it is, and requires that the tests then
# report a broken rule. An argument is a pattern, for the safeguards to remove.
# With --stale it runs no test, and only requires that each safeguard is still where a case expects it.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
only=${1:-} stale_only=
[ "$only" != --stale ] || { only='' stale_only=1; }
status=0

# sabotage NAME RULE [FILE OLD NEW]... replaces each OLD with NEW, and requires a
# failure of the tests in judges that matches RULE.
sabotage() {
	local name=$1 rule=$2 overlay='' text copy
	shift 2
	[[ $name =~ $only ]] || return 0
	rm -rf "$work/copies"
	while [ $# -gt 0 ]; do
		copy=$work/copies/$1
		if [ ! -e "$copy" ]; then
			mkdir -p "$(dirname "$copy")" && cp "$1" "$copy"
			overlay+="${overlay:+,}\"$PWD/$1\":\"$copy\""
		fi
		text=$(<"$copy")
		[[ $text == *"$2"* ]] || { echo "== without $name: STALE, as $1 no longer has: $2" && status=1 && return; }
		printf '%s\n' "${text//"$2"/"$3"}" >"$copy"
		shift 3
	done
	[ -z "$stale_only" ] || return 0
	echo "{\"Replace\":{$overlay}}" >"$work/overlay.json"
	# GOFLAGS also reaches the program that a test of real processes builds.
	GOFLAGS="${GOFLAGS:-} -overlay=$work/overlay.json" go test -vet=off -count=1 "${judges[@]}" >"$work/out" 2>&1 || true
	if grep -Eq "$rule" "$work/out" && ! grep -q '\[build failed\]' "$work/out"; then
		echo "== without $name: caught $(grep -Ec "$rule" "$work/out") times"
		grep -aE -m1 -B1 "$rule" "$work/out"
	else
		echo "== without $name: NOT CAUGHT"
		tail "$work/out"
		status=1
	fi
}

# guard NAME PACKAGE TEST [FILE OLD NEW]... is for a safeguard that has a test of its own.
guard() {
	local judges=("./$2" -run "$3")
	sabotage "$1" "FAIL: $3" "${@:4}"
}

judges=(./internal/testing/sim -skip Replays)

sabotage "the WAL's fsync" ': (R1|promise 1):' \
	internal/node/wal/wal.go 'err := l.file.SyncData(); err != nil' 'err := error(nil); err != nil'

sabotage "the generation fence" ': R[68]:' \
	internal/sealer/ledger/seal.go 'cut.Generation != s.Generation ||' '' \
	internal/sealer/proposer/pool.go 'c.Generation >= shard.Generation &&' '' \
	internal/sealer/proposer/pool.go 'c.Generation == shard.Generation &&' ''

sabotage "the second attestation" ': (R2|promise 1):' \
	internal/sealer/ledger/seal.go '!l.twoMembers(s, cut.Primary, cut.Backup) ||' '' \
	internal/sealer/proposer/pool.go 'd.by.Node != c.by.Node &&' ''

sabotage "the recovery check" ': R10:' \
	internal/node/replica/replica.go '&& r.base.Data == r.state.Data' '' \
	internal/node/replica/seal.go 'r.base.Data != r.state.Data' 'false' \
	internal/node/replica/seal.go 'last.Data != r.state.Data' 'false'

sabotage "the check of a loaded shard's pages" 'serves damaged pages' \
	internal/node/recovery/attempt.go 'm.setTrust(c, unchecked)' 'm.setTrust(c, checked)'

guard "an unchecked backup's own pages" internal/testing/sim TestAnUncheckedBackup \
	internal/node/aids/take.go 'return !s.Unchecked() || x.attestsInTime(x.otherBackup(s), s)' 'return true'

guard "leaving unchecked copies uncounted" internal/testing/sim TestAStartTakesWrites \
	internal/node/lagging/lagging.go 'case s.Whole() &&' 'case s.Ready() &&'

sabotage "the check for a retried write" ': R7:' \
	internal/node/replica/ids.go 'cut.epoch <= idEpoch {' 'true {'

sabotage "waiting for a backup that lags" 'and its backup has' \
	internal/node/pace/allowance.go '-a.OverdueBytes' ''

sabotage "the majority's clock" 'is dated' \
	internal/sealer/clock/clock.go 'c.reading(kind(&c.CheckIn), now, own))' 'own)'

judges=(./internal/sealer -skip RandomFaults)

sabotage "reading a flawed log again" 'FAIL: TestLogsThatCannotBeRead' \
	internal/sealer/consensus/disk.go 'd.flaw == nil || d.rereading' 'true || d.rereading'

sabotage "noticing a displaced log" 'FAIL: TestFilesPutOverALiveLog' \
	internal/sealer/consensus/logfile/file.go '!durable.Displaced(f.disk, f.path, f.file, f.size)' 'true'

guard "holding an entry until it is kept" internal/sealer/consensus TestNoStormForks \
	internal/sealer/consensus/keeping.go 'index > g.kept && r.keepers.ToKeep(committee, r.log.Mark(index), r.timing.clock).Short == 0' 'index > g.kept'

guard "a founder's regard for the hash of a mark" internal/sealer TestASealThatWasNeverCommitted \
	internal/sealer/consensus/logfile/log.go ' && own.Hash == m.Hash' ''

guard "the keepers' promise before a founding" internal/sealer/consensus/founding TestFounding \
	internal/sealer/consensus/founding/founding.go 'case !f.mayFound(committee, promised, now):' 'case false:'

guard "a founder's wait beside emptied keepers" internal/sealer TestNoLostOrEmptyNode \
	internal/sealer/consensus/founding/founding.go 'return f.unmarked() || f.enough' 'return true || f.enough'

guard "keeping the base before a group starts" internal/sealer/consensus/founding TestFounding \
	internal/sealer/consensus/founding/founding.go 'f.enough(f.keepers.ToKeepOnNodes(committee, f.base, now))' 'len(committee.Keepers) > 0'

guard "the sealers' marks beside few keepers'" internal/sealer/consensus/quorum TestQuorums \
	internal/sealer/consensus/quorum/quorum.go ' && len(t.failing(marked)) == 0' ''

guard "the sealers' own keepers in a founding" internal/sealer TestWhatFewKeepersHaveMarked \
	internal/sealer/consensus/keeping.go 'r.keepers.Hear(from, a, r.timing.clock)' 'if from.IsSealer() && a.Round != 0 { a.Mark = wire.SignedMark{} }; r.keepers.Hear(from, a, r.timing.clock)'

guard "the doubt of a group's marks that the log lacks" internal/sealer TestSealersThatArePutBack \
	internal/sealer/consensus/quorum/quorum.go ' && m.Index > past &&' ' && false &&'

guard "a succession for each added seat" internal/sealer/seating TestOnlyASuccessionAdds \
	internal/sealer/seating/seating.go 'len(seats) != len(key.Sealers(signature.Epoch)) || ' ''

guard "the readiness of all before a seat is added" internal/sealer/admin TestASeatIsAddedOnly \
	internal/sealer/admin/evidence.go 'if len(unready) > 0 {' 'if false {'

guard "the roots in the keepers' answers" internal/sealer TestOldDisksDoNotGoOnBeside \
	internal/sealer/keepers/keepers.go 'root.Epoch > epoch {' 'root.Epoch > epoch+100 {'

guard "the doubt of a retired sealer's marks" internal/sealer TestARetiredKeyMakesNoMark \
	internal/sealer/consensus/keeping.go 'from.IsSealer() || r.harmless(m)' 'true'

guard "a new member's patience with its founder" internal/sealer TestSealersThatAreFarApartFoundOne \
	internal/sealer/consensus/survey.go ' || g.members == nil && hostHopes()' ' || false && hostHopes()'

guard "the end of a swap before a sealer is ready" internal/sealer TestASealerIsNotReadyBeforeItsSwap \
	internal/sealer/readiness.go 'case s.log.Swapping():' 'case false:'

guard "an upgrade's wait for every log" internal/sealer/consensus TestAnUpgradeWaitsForEveryLog \
	internal/sealer/consensus/founding/founding.go 'case len(silent) > 0:' 'case false:'

judges=(./internal/testing/sim -run 'ForAWhile|LacksDescriptors|NoPeerCanRepair')

sabotage "keeping logged batches until a store has them" 'FAIL' \
	internal/node/replica/chain.go ' && (!b.Logged && b.Body.Commit() == nil || b.Seq <= storedSeq)' ''

sabotage "going back to a replica's own store" 'FAIL' \
	internal/node/recovery/fallback.go 'if !a.stored ||' 'if true ||'

sabotage "keeping a WAL segment that could not be read" 'FAIL' \
	internal/node/wal/wal.go ' && !slices.Contains(l.kept, s)' ''

judges=(./internal/testing/sim -run StaleCopy)

sabotage "two other holders before a stale copy goes" 'FAIL.*one_other_holder' \
	internal/node/upkeep/stale.go 'holders >= 2' 'holders >= 1'

sabotage "keeping a stale copy for a pin" 'FAIL.*pinned' \
	internal/node/recovery/gaps.go 'pin <= c.staleSince' 'false'

judges=(./internal/crypto/commitment -run Packed)

sabotage "the checksum of packed terms" 'seq 3, slot' \
	internal/crypto/commitment/packed.go 'g.checksum() != g.sum ||' ''

judges=(./internal/crypto/commitment -run 'Unchecked|LiesThatCancel')

sabotage "a reader's check of terms" 'IsNeverServed' \
	internal/crypto/commitment/prover.go 'v != nil && v.checked.Load()' 'v != nil'
sabotage "gathering only checked terms" 'does not verify' \
	internal/crypto/commitment/replaced.go 'v.checked.Load()' 'true'
sabotage "long weights for copied terms" 'want ErrBadCopy' \
	internal/crypto/commitment/fit.go 'f.weight = checkWeight' ''
guard "the sums of copied terms" internal/crypto/commitment TestACopyMustPass \
	internal/crypto/commitment/fit.go 'f.addUp(c, v)' ''
guard "comparing with terms that have passed" internal/crypto/commitment TestAWrongTermOfAnUnchecked \
	internal/crypto/commitment/prover.go 'reports[i] = Report{' 's.prover.known.Store(s.from); reports[i] = Report{'
guard "the early check of terms made from nothing" internal/crypto/commitment TestAnotherShardsKeys \
	internal/crypto/commitment/update.go '!s.later || s.from == nil' '!s.later'
guard "the check of a changed P" internal/crypto/commitment TestALieInAnUnchecked \
	internal/crypto/commitment/fit.go '|| known.p[node] != t.p[node]' ''
guard "the check of a changed U" internal/crypto/commitment TestACopyMustPass \
	internal/crypto/commitment/fit.go '|| known.u[node] != t.u[node]' ''
guard "the check of a moved leaf" internal/crypto/commitment TestBatchCheckCatches \
	internal/crypto/commitment/fit.go 'case hadLeaf(family):' 'case false:'
guard "the check of an adopted leaf" internal/crypto/commitment TestAReadersLeafIsChecked \
	internal/crypto/commitment/fit.go 'leaf != nil && !hadLeaf(family)' 'hadLeaf(family); false'
guard "the check of a bare family's keys" internal/crypto/commitment TestAnotherShardsKeys \
	internal/crypto/commitment/fit.go 'f.put(level, digit, &base, &key)' '_, _ = base, key'
guard "terms in an epoch's pairing" internal/crypto/commitment TestAnEpochsCheck \
	internal/crypto/commitment/fit.go 'ok && e.includeTerms(suspects)' 'ok'
guard "a thinned version's need of a check" internal/crypto/commitment TestALieInAnUnchecked \
	internal/crypto/commitment/version.go 'part.checked.Store(v.checked.Load())' 'part.checked.Store(true)'
guard "the sum of a reader's leaf" internal/crypto/commitment TestValuesThatAreNot \
	internal/crypto/commitment/leaf.go '!addsUp(split(g.leaf).u, total)' 'false'
guard "a kept leaf's total" internal/crypto/commitment TestAKeptLeaf \
	internal/crypto/commitment/kept.go '|| l.total != *total' ''
guard "the check of a backup's fixed-base tables" internal/crypto/commitment TestDamagedFixedBases \
	internal/crypto/commitment/data.go 'if !onCurve(data[i]) {' 'if onCurve(data[i]); false {'

judges=(./internal/node/repair ./internal/node/replica)

sabotage "the check of a peer's changes" 'FAIL: TestFalseChangesAreNotStored' \
	internal/node/store/versions/catchup.go 'after, ok = h.MatchesAfresh(' 'after, _ = h.MatchesAfresh('
sabotage 'reading every page after a repair that was cut short' 'does not match its digest' \
	internal/node/store/versions/catchup.go '.set.NewestSeq() > r.headSeq' ' == nil'

sabotage "the check of the values that a crash left" 'FAIL: TestAValueThatACrashTore' \
	internal/node/store/versions/rebuild.go 'item.Row.Seq() > r.headSeq' 'false'

sabotage "the check of recalled ids" 'FAIL: TestR7FalseIDsAreNotTaken' \
	internal/node/replica/recall.go 'cut.link() == rc.Through' 'cut.epoch == rc.Through.Epoch'

judges=(./internal/node/store/...)
lost='came back at batch|is lost'

sabotage "the fsync of the store's logs" "$lost" \
	internal/node/store/disk/write.go 'w.syncData() == nil && !w.named' 'w.drain(); w.err == nil && !w.named'

sabotage "the fsync of a new log's name" "$lost" \
	internal/node/store/disk/write.go 'w.syncData() == nil && !w.named' 'w.syncData() == nil && false'

sabotage "the fsync of a table" "$lost" \
	internal/node/store/disk/write.go 'if w.syncData() == nil {' 'if w.drain(); w.err == nil {'

sabotage "the fsync of a table's name" 'leave the table .* unnamed' \
	internal/node/store/disk/write.go $'f.name = name\n\t\t\tw.syncName()' 'f.name = name'

sabotage "rows before their version edit" "$lost" \
	internal/node/store/versions/commit.go 'err := s.db.Put(runs);' 'err := errors.Join(s.writeEdits(halves), s.writeEdits(others), s.db.Put(runs));' \
	internal/node/store/versions/commit.go 's.noteSaved(others)' 'halves, others = nil, nil'

sabotage "a split's upper half before its parent" "$lost" \
	internal/node/store/versions/commit.go 's.noteSaved(others)' 's.noteSaved(others); halves, others = others, halves'

sabotage "the end of writing after a failed fsync" 'failures told' \
	internal/node/store/disk/write.go 'd.failure.CompareAndSwap(nil, &err)' 'true'

sabotage "keeping a version edit that could not be copied" 'FAIL: TestCompactionsAndCleaning' \
	internal/node/store/versions/tidy.go 'needed[segment] > 0' 'len(needed) < 0'

sabotage "the check of what replaces a damaged block" 'FAIL: TestABlockThatReadsWrong' \
	internal/node/store/rows/loss.go 'without.omitted = r.losses' ''

guard "the check of a cell from memory" internal/node/store/pages TestALookGivesNoCellThatHasRotted \
	internal/node/store/pages/lookup.go 'if sound && l.Cell.Hash() ==' 'if sound || l.Cell.Hash() =='

guard "ending a start at a failed read" internal/node/store TestAStartThatCannotRead \
	internal/node/store/disk/holes.go 'cmp.Or(err, b.failure)' 'cmp.Or(err, nil)'

guard "ending a compaction at a failed read" internal/node/store TestUnreadHistoryGoes \
	internal/node/store/rows/loss.go 'r.Failure() != nil' 'false'

guard "ending a repair at a failed read" internal/node/store TestWhatARepairCouldNotRead \
	internal/node/store/versions/rebuild.go 'failure = g.Failure()' ''

guard "syncing the links before files are given up" internal/node/store TestAPowerCutWhileTheStoreIsSetAside \
	internal/node/store/aside.go 'return durable.SyncDir(a.fs, folder)' 'return nil'

guard "checking values after files were given up" internal/node/store TestOneBadSectorCostsOneValue \
	internal/node/store/aside.go 's.disk.FoundBadValue(shard)' '_ = shard'

guard "an earlier release's voids" internal/node/store TestFoldersOfRelease \
	internal/node/store/rows/amendments.go 's.take(deletions, v.at, 0)' ''

guard "an earlier release's retractions" internal/node/store TestFoldersOfRelease \
	internal/node/store/rows/amendments.go 's.retract(after)' ''

guard "refilling a store for its WAL" internal/testing/sim TestEveryMemberSetsItsStoreAside \
	internal/node/recovery/builder.go 'if a.refill {' 'if false {'

guard "reloading a former holder for its WAL" internal/testing/sim TestAFormerHolderReplaysItsWAL \
	internal/node/recovery/queue.go 'case c.stranded() && ' 'case false && '

guard "reporting shards that only a folder has" internal/testing/sim TestAShardThatOnlyAFolderHas \
	internal/node/diskfault/unread.go 'w.shards.Add(number).FoundAside()' ''

guard "keeping a folder until the registry is whole" internal/testing/sim TestAShardThatOnlyAFolderHas \
	internal/node/diskfault/unread.go 'whole && nodeWhole' 'nodeWhole'

guard "a wait that one good probe does not end" internal/testing/sim TestSectorsThatReadNowAndThen \
	internal/node/diskfault/failures.go '(now-spellAt >= store.Lasting || HasLasted(w.fs, w.storeDir, heldUpFor))' \
	'heldUpFor >= 0 && now-cmp.Or(since[failing[0].Name], now) >= store.Lasting'

guard "probing the WAL as a start reads it" internal/testing/sim TestABadSectorInsideTheWAL \
	internal/node/wal/wal.go ') > h.at' ') >= h.at'

guard "excusing a former holder from being whole" internal/testing/sim TestAFormerHolderThatIsDamaged \
	internal/node/recovery/unread.go 'c.listed && !c.Follows() &&' 'false &&'

guard "keeping a pin's tables on a full disk" internal/testing/sim TestAFullDiskGivesUpAFolder \
	internal/node/diskfault/unread.go ' || s.PinCopiesLacking > 0' ''

guard "ranking incarnations by their batches" internal/node/store TestFoldersOfRelease \
	internal/node/store/versions/incarnations.go 'r.seq >= l.seq' 'r.set >= l.current'

sabotage "the check of a page against its digest" 'want ErrDamaged|Load gave' \
	internal/node/store/gather/hasher.go 'if h.Matches(params, v, i, e) {' 'if h.Matches(params, v, i, e) || true {'

sabotage "the check of a known page's leaves" 'want ErrDamaged' \
	internal/node/store/pages/pagecache.go 'b.leafSums[slot] == digest[0]^leafSum' 'true'

sabotage "the checksum of a partial version's digests" 'wrong digest' \
	internal/node/store/versions/trail.go ' || disk.Sum(p.Data) != p.Sum' ''

sabotage "the check of a bough against its upper nodes" 'FAIL: TestUpperNodes' \
	internal/crypto/page/uppernodes.go ' || bough.Subtree(0, to-from) != c.nodes[node]' ''

sabotage "the check of a cached value against its hash" 'FAIL' \
	internal/node/store/valuecache/valuecache.go ' || sha256.Sum256(valueIn(guess)) != *hash' ''

guard "the digest of a crown that a reader uses" internal/node/store/pages TestAReaderUsesACrownUnlessItIsDamaged \
	internal/crypto/page/uppernodes.go 'crown.cells, t[0]) != digest' 'crown.cells, t[0]) != digest && false'

guard "the hashes of values that are checked together" internal/node/store/valuecache TestWrongValuesAreDropped \
	internal/node/store/valuecache/check.go 'check.sums[i] != records[i].ValueHash' 'false'

judges=(./internal/testing/fixtures -run 'OldRowsStay|ReadErrorsThatPass')

sabotage "the check of a converted shard" 'FAIL: TestOldRowsStay' \
	internal/node/upgrade/upgrade.go 'err = c.readBack(ctx, edits)' '_ = c.readBack(ctx, steps)'

sabotage "the conversion's stop at a failed read" 'FAIL: TestReadErrorsThatPass' \
	internal/node/upgrade/pebble.go 'return it.Error()' 'return nil'

judges=(./internal/node/reads)

sabotage "the window's end for gathered reads" 'FAIL' \
	internal/node/reads/patience.go ' || s.provable(v, epoch) != nil' ''

judges=(./internal/sealer -run 'RootLog|SyncFailed|FailedReadOfTheArchive')

sabotage "the sync of old roots before a sealer is ready" 'FAIL: TestReadySealerHolds' \
	internal/sealer/chronicler/chronicler.go '(compacted != nil || found != nil)' 'compacted != nil' \
	internal/sealer/chronicler/inherit.go 'r.roots.Sync()' 'nil'

sabotage "the rewriting of roots whose sync may have failed" 'FAIL: TestRootsWhoseSyncFailed' \
	internal/sealer/chronicle/mend.go 'err := r.write(epoch, root); err != nil' 'err := error(nil); err != nil'

sabotage "the check that the root log keeps its names" 'FAIL: TestRootLogThatLoses' \
	internal/sealer/chronicler/backfill.go 'err := r.roots.CheckNames()' 'err := error(nil)'

sabotage "the wait for roots that another sealer cannot read" 'FAIL: TestFailedRead' \
	internal/sealer/chronicler/mendroots.go 'other == nil || other.Unread' 'other == nil'

judges=(./internal/sealer/admin ./internal/sealer/ledger)

sabotage "a forced removal's wait for newer reports" 'FAIL: TestForcedRemovalGoes' \
	internal/sealer/admin/remove.go ' || found.Epoch <= asked' ''

sabotage "the wait until a revocation binds the sealers" 'FAIL: TestRevokeSucceeds' \
	internal/sealer/admin/credentials.go 'newest.JudgedFrom(settings.JudgedLag()) >= revokedFrom' 'revokedFrom > 0'

sabotage "the end of a revoked operator's invitations" 'FAIL: TestRevokingAnOperator' \
	internal/sealer/ledger/trust.go 'revoked(i.By) || ' ''

sabotage "the ledger's refusal of a removal that was overtaken" 'FAIL: TestRemovalIsRefused' \
	internal/sealer/ledger/amend.go 'l.Shards[number].ChangedEpoch >= unchecked || ' ''

judges=(./internal/node/store -run ABackfill)

sabotage "the deletions that hide a backfill's rows" 'has changed a version' \
	internal/node/store/versions/backfill.go 'case !present && !c.Deleted:' 'case false:'

sabotage "the records that a backfill stores again" 'has changed a version' \
	internal/node/store/versions/backfill.go 'case present && next' 'case false && next'

judges=(./internal/testing/sim -run 'Pin')

sabotage "the copying of pins" 'still lack copies' \
	internal/node/recovery/pins.go '&& w.mayCopy.Load():' '&& false :'

sabotage "keeping a pin by its batch" 'lacks shard 0 at the pinned epoch' \
	internal/node/store/versions/prune.go 'slices.Contains(h.pinned, st.seq) ||' '' \
	internal/node/recovery/pins.go 'm.pinnedSeqs(c), m.unplaced(c)' 'm.pinnedSeqs(c), m.pins' \
	internal/node/store/versions/prune.go 'wanted[k] = true' ''

sabotage "the scrub of pins" 'node-3 to find the damage' \
	internal/node/recovery/pins.go ', m.pinWork.scrubber.tick(m.pinnedVersions)' ''

judges=(./internal/testing/sim -run 'SplitIsReplayed|AHalfWaits|AParent')

sabotage "a half's wait for all its parents" 'FAIL: TestAHalfWaits' \
	internal/node/recovery/queue.go 'c.state == Stored || c.state == Absent && m.awaitsSplit(c, halves...)' 'c.state == Stored'

sabotage "a half's word that its split was sealed" 'FAIL: .*MissedItsSeal' \
	internal/node/notice.go 'sh.LearnSplits(n.shards.StateOf)' ''

sabotage "logging the mark of a half at once" 'FAIL: .*RetiredItLate' \
	internal/node/pipeline/commit.go 'c.log.addCuts()' ''

sabotage "the replay of a half whose parent has left" 'FAIL: TestAParentThatLeft' \
	internal/node/notice.go 'sh.Unlist()' ''

sabotage "a parent's stay until it has made its half" 'FAIL: TestAParentIsNotDropped' \
	internal/node/recovery/found.go ' && (c.Splits() == nil || !m.replays(c))' ''

judges=(./internal/node/reads -run ReadySlot)

sabotage "a gathered read's check of its replica" 'FAIL' \
	internal/node/reads/patience.go 'prover != nil && c != nil' 'c != nil'

sabotage "a kept page's check of its fences" 'served a proof' \
	internal/node/reads/pages.go 'page.Within(l.Key, p.lo, p.hi)' 'page.Within(l.Key, nil, nil)'

judges=(./internal/net/signing)

sabotage "the check that two signed paths have met" 'FAIL' \
	internal/net/signing/tree.go ' && c.below == other.below' ''

judges=(./internal/format/wire -run NoPath)

sabotage "the bound on a proof's path" 'want malformed' \
	internal/format/wire/signed.go 'len(p.Path) > maxPathBytes' 'false'

guard "the bound on a packed proof's path" internal/format/wire FuzzNoPathIsUnpacked \
	internal/format/wire/packedproofs.go ' || kept+own > maxPathBytes' ''

guard "the copies that let a message's buffer be reused" internal/format/wire TestNoCopiedMessage \
	internal/format/codec/codec.go 'if c.copying {' 'if false {'

guard "the bound on a raft message's term" internal/sealer/consensus TestNoRaftMessage \
	internal/sealer/consensus/messages.go 'const maxCount = math.MaxInt64' 'const maxCount = math.MaxUint64'

guard "a folder of its own for the live log" internal/sealer TestFilesPutOverALiveLog \
	internal/sealer/consensus/logfile/read.go 'if errors.Is(flaw, fs.ErrNotExist) {' 'if _, err := f.disk.Stat(f.firstPath); err == nil {'

guard "the nodes' word on a disputed time" internal/sealer TestWrongClocksAfterAFullStop \
	internal/sealer/clock/clock.go 'best, ok := k.jury.choose(now, walls, best)' 'ok := true'

guard "the root log's part in a sealer's readiness" internal/sealer/chronicler TestWhatASealerMissed \
	internal/sealer/chronicler/chronicler.go '!c.stock.surveyed || c.stock.end < c.followedFrom' 'false' \
	internal/sealer/chronicler/chronicler.go 'return c.stock.lack' 'return wire.Lack{}'

guard "the other custodians of a sealer's slices" internal/sealer/admin TestTheLastRunningCustodian \
	internal/sealer/admin/evidence.go 'needed = max(needed, len(state.Sealers)-2)' ''

guard "a forced removal's regard for the past" internal/sealer/admin TestForcedRemovalGoes \
	internal/sealer/leave/copies.go 'd.Expendable.Keeps == nil' 'true'

guard "a forced removal's regard for a leaving node" internal/sealer/health TestANodeThatIsLeaving \
	internal/sealer/health/health.go 'if others < 2 {' 'if others < 2 && slices.Contains(s.Shard(shard).Members, p) {'

guard "undoing a refused amendment" internal/sealer/ledger TestARefusedAmendment \
	internal/sealer/ledger/amend.go 'l.State = *before' '_ = before'

guard "the memory of recent amendments" internal/sealer/ledger TestALateCopy \
	internal/sealer/ledger/amend.go 'slices.Contains(l.Recent, a.ID)' 'false'

guard "keeping a shard that was released unseen" internal/testing/sim TestAShardComesBack \
	internal/node/recovery/found.go 'c.listing.released || c.state == Absent' 'true'

guard "doubting the window beside unread rows" internal/testing/sim TestAWindowThatMayNeedUnreadRows \
	internal/node/recovery/gaps.go 'add(first, m.readableFrom(c), true)' ''

guard "the check of a pinned cut against the sealed one" internal/testing/sim TestAPinnedCutThatIsNot \
	internal/node/recovery/builder.go 'err = b.checker(a, &a.state)(version.Values())' '_ = version'

guard "undoing a flipped bit in a block" internal/node/store TestAFlippedBitInAnyFile \
	internal/node/store/rows/loss.go '!disk.Mend(rows, sum)' 'true'

guard "undoing a flipped bit in an old table" internal/testing/fixtures TestAFlippedBitInAnOldTable \
	internal/node/upgrade/tables.go '!mend(data)' 'true'

guard "the label on a data folder" internal/app/registry TestALabelledDataFolder \
	internal/app/registry/datalock.go 'entry.Name() != l.label' 'false'

guard "the width of a check's weights" internal/crypto/commitment TestTheWeightsOf \
	internal/crypto/commitment/checker.go 'rand.Int64N(1<<62)' 'rand.Int64N(1<<8)'

guard "leaving the tag off a reply that caches keep briefly" internal/node/api TestAReplyThatCaches \
	internal/node/api/conditions.go 'return !slices.Equal(' 'return true || !slices.Equal('

guard "the verifier's limits on a range that is asked" internal/node/api TestEachRefusalHasItsCode \
	internal/node/api/read.go 'verify.Question(question).Validate(); err != nil' 'verify.Question(question).Validate(); false' \
	internal/format/httpwire/query.go 'nil, name, value, wire.MaxKeyBytes)' 'nil, name, value, wire.MaxKeyBytes+1)'

guard "the refusal of a root dated far ahead" client TestARootDatedFarAhead \
	client/floor.go 'ahead > limit' 'false'

guard "the floor that a shown root sets" client TestNoLatestReadIsOlder \
	client/floor.go 'floor := l.shown.Load()' 'floor := uint64(0)'

guard "the floor of an answer that came before the first root" client TestAnEarlyAnswer \
	client/start.go ' && e.answer.Epoch >= least' ' && least > 0' \
	client/read.go 'head.Epoch < r.minEpoch' 'false'

guard "a second opinion on an old latest root" client TestANodeThatIsCutOffIsNot \
	client/cutoff.go '< suspectRootAge' '< 100*suspectRootAge'

guard "the room that stalled shards leave for other reads" internal/client/asking TestACrowdTakesTurns \
	internal/client/asking/permits.go 'q.underWay < l.width-l.underWay' 'l.underWay < l.width'

guard "the version of the map that a front's root vouches for" client TestAFrontsRoot \
	internal/client/routing/sources.go 'm.Version < root.MapVersion' 'false'

guard "the floor of reads without a map" client TestReadsFromNamedNodes \
	internal/client/routing/floor.go 'return r.highest.Load()' 'return 0'

guard "an answer's own copy of its key" client TestAnAnswerKeepsItsKey \
	client/read.go 'Answer{Key: bytes.Clone(key)}' 'Answer{Key: key}'

guard "dropping a line that an error cut short" internal/tools/importer TestInputThatIsCut \
	internal/tools/importer/lines.go '!isEnd(l.err) || len(l.line) == 0' 'len(l.line) == 0'

guard "refusing a pipe's unended line" internal/tools/importer TestInputThatIsCut \
	internal/tools/importer/table.go 'r.unended && s.piped' 'false && s.piped'

guard "telling an input's end from a failure" internal/tools/importer TestOnlyTheSourceEnds \
	internal/tools/importer/lines.go 'return err == io.EOF' 'return errors.Is(err, io.EOF)'

guard "the refusal of a key with two readings" internal/tools/importer TestHexKeysAreNotGuessed \
	internal/tools/importer/jsonl.go 's.HexKeys && !key.isHex && names(' 'false && names('

guard "saving a file whole or not at all" internal/sys/userfile TestAFailedWriteLeaves \
	internal/sys/userfile/userfile.go 'return Replace(path, data, perm)' 'return os.WriteFile(path, data, perm)'

guard "a watch's stop at its last epoch" internal/testing/e2e TestWatchEndsAtUntil \
	client/watchgaps.go ', w.latest, last)' ', w.latest)'

guard "the doubt of a retry that was not sent" internal/testing/e2e TestExitCodesSayWhatWasDone \
	internal/app/cli/put.go 'h.retryOf != (client.RequestID{}) {' 'false {'

guard "the end of a sealer whose mend was not synced" internal/sealer TestFailedSyncOfAMend \
	internal/sealer/chronicler/mendroots.go '!errors.Is(err, chronicle.ErrSync)' '(true || errors.Is(err, chronicle.ErrSync))'

guard "the signature on seats" internal/sealer/seating TestOnlyAPresentSealer \
	internal/sealer/seating/seating.go ' || !ed25519.Verify(signer, text(key, epoch, seats), s.Bytes[:])' ''

guard "the refusal of a retired sealer's seats" internal/sealer/seating TestOnlyAPresentSealer \
	internal/sealer/seating/seating.go '!seated(key, wire.NoEpoch, signer) ||' 'signer == nil ||'

guard "keeping the latest seats" internal/sealer/seating TestTrueWordsInAnyOrder \
	internal/sealer/seating/seating.go 'return epoch >= last.Epoch &&' 'return true || epoch >= last.Epoch &&'

guard "the end of a retired sealer's seats" internal/sealer/seating TestMostSealersConfirmOrUndo \
	internal/sealer/seating/seating.go 'last.Epoch && ofMost' 'last.Epoch && ofMost && false'

guard "saving the word that seats rest on" internal/app/daemon TestARestartLeavesALie \
	internal/app/daemon/gate.go 'word, codec.Append(nil, codec.Func(word.WalkStored)), word.Sealers' 'word, codec.Append(nil, codec.Func(word.WalkStored))[:0], word.Sealers'

guard "the registry of a word on seats" internal/app/daemon TestOnlyASuccessorInItsOwnRegistry \
	internal/sealer/seating/seating.go 'return r.hear(shown.Successions(),' 'r.known.Store(&known{shown, r.Seats(), 0, r.Introduction()}); return r.hear(shown.Successions(),'

guard "a successor's retiring a sealer" internal/app/daemon TestOnlyASuccessorInItsOwnRegistry \
	internal/sealer/seating/seating.go 'r.known.Store(&k)' ''

guard "most sealers' signatures of the seats" internal/sealer/seating TestOnlyMostSealers \
	internal/sealer/seating/seating.go '!own && len(good) < enough || ' ''

guard "a starting sealer's wait for others to vouch" internal/sealer TestARetiredSealerMisleadsNoSealerOfThree \
	internal/sealer/assurance/assurance.go 'return (g.sure || g.vouched[p]) && !g.shuns(p)' 'return !g.shuns(p)'

guard "a sealer's promise to follow a leaving one no further" internal/sealer TestASealerThatHasPromised \
	internal/sealer/assurance/assurance.go '&& !g.shuns(p) &&' '&&'

guard "the keepers' warning of a leaving sealer" internal/sealer TestASealerThatHasPromised \
	internal/sealer/assurance/start.go 'leaving.Number == known+1 && leaving.Seat != p' 'true'

guard "a retirement's wait for every staying sealer" internal/sealer TestNoSealerIsRetiredBehind \
	internal/sealer/ledger/retirement.go 'len(r.Awaited) == 0' 'true'

guard "a founder's wait for the operator's word" internal/sealer TestDisksThatAreAsOld \
	internal/sealer/consensus/founding/founding.go 'len(keepers) > 0 && len(emptied) >=' 'false && len(emptied) >='

guard "telling an earlier boot's vouchers from this one's" internal/sealer TestARetiredSealerMisleadsNo \
	internal/sealer/assurance/assurance.go 'from.IsSealer() && m.Round == g.round()' 'from.IsSealer()'

guard "a keeper that stays emptied until a notice" internal/sealer TestAFrozenSealerSignsNothing \
	internal/sealer/keeper/keeper.go 'r.Emptied = true' ''

guard "a founder's choice of boots before its ballot" internal/sealer TestAFrozenSealerSignsNothing \
	internal/sealer/consensus/founding/founding.go 'f.phase = Founded' 'f.phase = Founded; for i, p := range f.keepers.Sealers() { f.boots[i] = f.stances[p].Boot }'

guard "the right to a first start" internal/sealer/consensus/founding TestFounding \
	internal/sealer/consensus/founding/founding.go 'if f.log.HasSealed(base) {' 'if true {'

guard "a succession's shutting out a retired sealer" internal/sealer TestARetiredSealerMisleadsNoSealerThatHears \
	internal/sealer/assurance/assurance.go '&& !g.config.Seats.Replaced(p)' ''

guard "a sealer's seconding a successor" internal/sealer TestASealerSecondsASuccessor \
	internal/sealer/amendments/seats.go 'f.signAhead(&w, i.Sealers)' ''

guard "a keeper's check of a mark's trail" internal/sealer TestSealersThatArePutBackAndCommit \
	internal/sealer/keeper/keeper.go ' && !m.Trail.Contradicts(m.Mark.LogMark, r.Mark.LogMark)' ''

guard "a founder's regard for a shorter mark" internal/sealer TestSealersThatArePutBackAndCommit \
	internal/sealer/consensus/founding/founding.go 'stray.Index != 0' 'false'

guard "telling a doubted keeper from a lost one" internal/sealer TestKeepersThatShowAnUnknown \
	internal/sealer/consensus/keeping.go 'r.keepers.Doubt(from)' ''

guard "passing a retired founder's ballot" internal/sealer TestARetiredFoundersBallot \
	internal/sealer/consensus/keeping.go '!checked && a.Round != 0' 'false'

guard "fetching old roots before a snapshot" internal/sealer TestASealerThatHasTheLogHasTheOldRoots \
	internal/sealer/consensus/inherit.go 'r.Inherit != nil' 'false'

guard "the choice between twins" internal/sealer/consensus TestOfASealerAndEachOfItsCopies \
	internal/sealer/consensus/survey.go ' && answer.Holder < r.boot' '' \
	internal/sealer/consensus/survey.go '[answer.Holder]++; s.displacements[answer.Holder]' '[0]++; s.displacements[0]'

guard "the roots beside a damaged log" internal/sealer TestADamagedLogBesideAnotherRegistrys \
	internal/sealer/consensus/logfile/read.go 'checks.AmongForeign != nil' 'false'

guard "revocations in pieces" internal/testing/sim TestNoMessageGrowsWithTheRevocations \
	internal/sealer/ledger/abridged.go 'count > wire.RevokedPerMessage' 'count < 0'

guard "missing a sealer that shuts the leader out" internal/sealer TestALeaderMissesAMisledSealer \
	internal/sealer/answers.go 'p.Idle = s.idleSealers()' 'p.Idle = nil'

guard "the whole gap after a request for a tile" internal/node/reads TestAllNodesTogetherAsk \
	internal/node/reads/pastlog.go 'tileGap = 20' 'tileGap = 19'

guard "the whole gap after a request for an epoch" internal/node/reads TestAllNodesTogetherAsk \
	internal/node/reads/pastcuts.go 'epochGapPerShard = 20' 'epochGapPerShard = 19'

guard "no compaction without a spill's rows" internal/node/store TestALostSpill \
	internal/node/store/rows/compaction.go 'if r.Lost() {' 'if false {'

guard "a spill's checksum" internal/node/store TestALostSpill \
	internal/node/store/rows/spill.go ' || disk.Sum(rows) != t.blocks[wanted.index].headSum' ''

guard "a block outlasts the Apply that has it" internal/node/store/pages TestPagesAreEvictedAndMoved \
	internal/node/store/pages/blocks.go 'b.lent = true' ''

guard "the advised disk's room for the log and garbage" internal/node/space TestTheAdvisedDisk \
	internal/node/store/rows/tidy.go 'pendingShare = 14' 'pendingShare = 4' \
	internal/node/store/rows/tidy.go 'garbageShare = 8' 'garbageShare = 2'

guard "the advised disk's room for the node's reserve" internal/node/space TestTheAdvisedDisk \
	internal/node/space/room.go 'shortBytes = 96' 'shortBytes = 256'

guard "a pin's copies before a holder's release" internal/testing/sim TestAFormerHolderStays \
	internal/sealer/health/release.go 't.KeepingIn(s, shard, p) == nil && t.pinsAreReplaced(s, shard, p, shard.Left[i].Epoch)' 'true'

guard "the keeper's fsync" internal/sealer/keeper TestNoCrashTakesBackAnAnswer \
	internal/sealer/keeper/file.go 'err := f.handle.SyncData()' 'err := error(nil)'

guard "the keeper's promise" internal/sealer/keeper TestAKeeperTakesNothingBelow \
	internal/sealer/keeper/keeper.go '!m.Mark.Ballot.Less(r.Promise()) &&' ''

guard "the silence of a keeper that cannot read" internal/sealer/keeper TestAKeeperThatCannotRead \
	internal/sealer/keeper/keeper.go 'else if !k.read {' 'else if false {'

guard "both committees in an exchange of keepers" internal/sealer/keeper TestAnExchangeNeedsBoth \
	internal/sealer/keeper/committee.go '{c.Keepers, c.Former}' '{c.Keepers}'

guard "the keeper's start before its node's" internal/testing/sim TestAFoundingWaitsForNoNodesReplay \
	internal/testing/sim/network.go 'p.Machine != nil || p.First != nil' 'p.Machine != nil'

guard "dropping the keepers that would stop a founding" internal/testing/sim TestAFullStopEndsWithout \
	internal/sealer/ledger/committee.go 'if !couldFound(chosen) || c.Dwindling(chosen)' 'if false'

guard "the limits of a committee that has shrunk" internal/testing/sim TestTheLastKeepersMayGoBack \
	internal/sealer/ledger/committee.go 'c.Full = min(max(c.Full, len(c.Keepers)),' 'c.Full = min(0,'

guard "more keepers than most sealers' machines have" internal/testing/sim TestCopiesOfMostSealersMachines \
	internal/sealer/keeper/committee.go 'twice <= c.Full' 'false'

guard "the keepers' marks, amid old disks" internal/testing/sim TestSealersAndKeepersGoBackAtRandom \
	internal/sealer/keeper/keeper.go 'k.wanted, k.stored, k.read, k.failing = stored, stored,' 'k.read, k.failing ='

guard "a founding quorum above a majority" internal/sealer/keeper TestQuorums \
	internal/sealer/keeper/committee.go 'max(MinKeepers, (2*keepers+2)/3)' 'Majority(keepers)'

guard "a last copy's haste" internal/testing/sim TestALastCopyGetsItsQuorumBack \
	internal/sealer/planner/repair.go '(h.overdue || s.lastCopy)' 'h.overdue'

guard "a learner before a member is given up" internal/testing/sim TestAShardOutlivesItsMembers \
	internal/sealer/planner/repair.go '(h.overdue || s.lastCopy)' 'false'

guard "the wait for a whole registry's restart" internal/sealer/planner TestRestartsCopyNothing \
	internal/sealer/planner/repair.go '&& !r.startingAgain(s)' ''

guard "the wait for a learner after a full stop" internal/sealer/planner TestLearnersThatStandByOutlastAFullStop \
	internal/sealer/planner/move.go ' && !r.justRestarted(s)' ''

guard "room at a move's recipient" internal/sealer/planner TestNoMoveLeavesItsRecipientShort \
	internal/sealer/planner/survey.go ' && h.memory >= float64(s.memoryBytes)' ''

guard "relief for a lagging node" internal/testing/sim TestAMemberBehindAThinLinkIsRelieved \
	internal/sealer/planner/planner.go 'r.relieveLaggards()' ''

guard "a learner for a member that reaches no peer" internal/testing/sim TestAShardOutlivesTwoDeathsBeside \
	internal/sealer/planner/repair.go '|| slices.Contains(s.stranded, h.ID)' ''

guard "no lapse from a change of leader" internal/testing/sim TestAChangeOfLeaderHoldsUpNoLastCopy \
	internal/sealer/planner/lapses.go '!h.unbroken && ' ''

guard "a known copy before a pin" internal/sealer/admin TestAPinNeedsACopyOfEveryShard \
	internal/sealer/health/history.go 'case 0:' 'case -1:'

guard "the signature of a peer's notice" internal/testing/sim TestWithoutSealersALiar \
	internal/node/hearsay/hearsay.go '!n.SignedBy(key.Origin(), key.Sealers(wire.NoEpoch))' 'false'

guard "another member's answer before a node serves" internal/testing/sim TestWithoutSealersANodeServesNothing \
	internal/node/hearsay/hearsay.go 'return ok && id != r.self' 'return ok || true' \
	internal/node/hearsay/talk.go 'if !h.changed {' 'if !h.changed && h.epoch != 0 {'

guard "a node's silence until its own notice" internal/testing/sim TestANodeThatGoesByHearsay \
	internal/node/review.go 'if !n.session.Informed() {' 'if false {'

guard "pruning by hearsay" internal/testing/sim TestANodeThatFollowsItsPeers \
	internal/node/notice.go $'PublishHearsay(confirmed)\n\tn.upkeep.Age()' 'PublishHearsay(confirmed)'

guard "asking for a missed cut" internal/testing/sim TestACutIsReplayedByANode \
	internal/node/review.go 'n.run(n.recovery.AskMissed())' ''

guard "a repair's wait for a missed cut" internal/testing/sim TestACutIsReplayedThough \
	internal/node/recovery/queue.go 'c.Missed(); missed {' 'c.Missed(); missed && false {'

guard "asking for a missed cut that is pinned" internal/testing/sim TestAPinnedCutIsReplayed \
	internal/node/recovery/missed.go 'm.pins[i] < m.windowStart' 'false'

guard "a half's wait for a missed cut" internal/testing/sim TestASplitIsReplayedAfterBoth \
	internal/node/replica/chain.go 'missed || r.base == nil' 'missed && false || r.base == nil'

guard "the first shard's split at a missed seal" internal/node/replica TestASplitOutlasts \
	internal/node/replica/vet.go 'split != nil && string(split.At) == string(r.state.Lo)' 'split != nil && string(b.least) == string(r.state.Lo)'

guard "leaving a displaced WAL segment" internal/node/wal TestNoAppendGoes \
	internal/node/wal/wal.go '!durable.Displaced(l.fs, l.filePath, l.file, l.fileBytes)' 'true || !durable.Displaced(l.fs, l.filePath, l.file, l.fileBytes)'

guard "the look at a WAL segment after its sync" internal/node/wal TestAnAppendOutlastsACopy \
	internal/node/wal/wal.go ' && !l.leaveDisplaced() {' ' {'

guard "noticing a displaced WAL folder" internal/node/wal TestNoAppendIsConfirmedInACopy \
	internal/node/wal/wal.go 'l.leaveDisplaced(); l.file == nil {' 'l.leaveDisplaced(); false {'

guard "the look at the WAL's folder after a sync" internal/node/wal TestNoAppendIsConfirmedInACopy \
	internal/node/wal/wal.go 'err = l.checkFolder(); err == nil &&' 'err == nil &&'

guard "the look at the store's folder after a sync" internal/node/store/disk TestNoNameIsDurableInACopy \
	internal/node/store/disk/write.go 'd.path, d.handle); err != nil' 'd.path, d.handle); false'

guard "the stamp of a WAL record" internal/node/wal TestAMisplacedBlockIsDamage \
	internal/node/wal/segment.go 's.tag^s.number<<40^uint64(at)' '0'

guard "taking a later format in a released WAL for damage" internal/node/wal TestOnlyAStampedRecord \
	internal/node/wal/replay.go ' && s.segment.stamped() {' ' {'

guard "logging a displaced segment's batches again" internal/testing/sim TestAWALThatIsTakenAway \
	internal/node/pipeline/commit.go 'c.log.lost || ' ''

guard "noticing a displaced log of the store" internal/testing/sim TestANodeEndsWhenALog \
	internal/node/store/disk/write.go 'durable.Displaced(f.dir.fs,' 'false && durable.Displaced(f.dir.fs,'

guard "the scrub's look for displaced files" internal/testing/sim TestTheScrubFindsThatAnOpenFile \
	internal/node/recovery/scrub.go 's.store.Reopen()' ''

guard "the key in a shared check of a root" client TestARootsCheckIsShared \
	client/checked.go ' && known.key == wanted.key' ''

guard "a writer's wait for the readers of pages" internal/node/store/pages TestAPageLockKeeps \
	internal/node/store/pages/pagelock.go 'l.readers.Load() == 0' 'true'

guard "the check of a sealer's root" internal/node/reads TestNothingFalseFromASealer \
	internal/node/reads/roots.go 's.key.Load().CheckSignedRoot(data)' 'verify.ParseSignedRoot(data)'

guard "the check of a sealer's root's epoch" internal/node/reads TestATrueRootThatWasNot \
	internal/node/reads/roots.go 'epoch != wire.NoEpoch && signed.Epoch != epoch' 'false'

guard "the check of a sealer's checkpoint" internal/node/reads TestATrueRootThatWasNot \
	internal/node/reads/roots.go 'signed.Checkpoint.Size != signed.Epoch+1' 'false'

guard "the check of a sealer's consistency proof" internal/node/reads TestNothingFalseFromASealer \
	internal/node/reads/roots.go 'reply.Consistency); err != nil' 'reply.Consistency); false'

guard "the check of a sealer's commitments" internal/node/reads TestNothingFalseFromASealer \
	internal/node/reads/audit.go 'err = commitment.CheckSum(' '_ = commitment.CheckSum('

guard "the check of a sealer's headers" internal/node/reads TestNothingFalseFromASealer \
	internal/node/reads/pastheaders.go ' || tlog.RecordHash(header.Leaf()) != tlog.Hash(leaves[i*tlog.HashSize:])' ''

guard "the check of a sealer's past cut" internal/node/reads TestNothingFalseFromASealer \
	internal/node/reads/cut.go 'err = s.checkTops(root, reply.Shards)' ''

guard "the check of a sealer's missed cuts" internal/node/reads TestNothingFalseFromASealer \
	internal/node/reads/cut.go 's.checkTops(root, reply.Shards); err != nil' 'error(nil); err != nil'

guard "dropping a sealer's cosignatures" internal/node/reads TestASealersCosignatures \
	internal/node/reads/roots.go 'signed.Cosignatures = nil' ''

guard "a watch's wait for a silent holder of its epoch" client TestRefusalsDoNotMakeAWatchSkip \
	internal/client/asking/shortcut.go 's.SlowerWay == nil || !s.SlowerWay(s.failure())' 'len(s.failures) == 0'

guard "the bound on a node's messages" internal/net/transport TestNoMessageToOrFromANode \
	internal/net/transport/conn.go 'peer.IsSealer() && t.config' 'peer.IsSealer() || t.config'

guard "the refusal of a move into another domain" internal/sealer/ledger TestAProcessCannotMove \
	internal/sealer/placement/locate.go 'len(there) == 1 &&' 'false &&'

guard "the refusal of a listed key with a byte-order mark" internal/testing/e2e TestAMarkWithinAList \
	internal/app/cli/input.go 'unmarked != line && !a.hex' 'false'

guard "the refusal of a row with bare NULs" internal/tools/importer TestALineIsReadAsItStandsOrNamed \
	internal/tools/importer/table.go 'case r.strayNUL:' 'case false:'

guard "the test that every second outcome fits" internal/sealer/ledger TestSecondOutcomes \
	internal/sealer/ledger/seal.go 'seconds && cut.Second' '(seconds || true) && cut.Second'

guard "the count of a transaction's operations" internal/sealer/offers TestOnlyWholeTransactions \
	internal/sealer/offers/choose.go 'if t.missing != 0 {' 'if t.missing < 0 {'

guard "an offer's needs" internal/sealer/offers TestOnlyWholeTransactions \
	internal/sealer/offers/choose.go 'append(falling, t.neededBy...)' 'falling'

guard "the choice between a check and a write" internal/sealer/offers TestOnlyWholeTransactions \
	internal/sealer/offers/choose.go 'writer.drop()' ''

guard "a backup's word on the offers" internal/sealer/offers TestOffersThatMustNotCount \
	internal/sealer/offers/book.go 'm.By.Node != l.By.Node && ' ''

guard "the check of an offer's terms" internal/sealer/offers TestOffersThatMustNotCount \
	internal/crypto/commitment/lists.go 'bad = append(bad, suspects[first])' ''

guard "the proof of a decision" client TestAWriteThatAPrimaryFalselyCallsDecidedIsAppealed \
	client/proving.go 'p.last = p.provenBy(a.proof); !p.decided()' 'p.last.proven = true; !p.decided()'

guard "the proof of a refusal" client TestAWriteThatAPrimaryCalledRefusedAndKeptIsNotReportedRefused \
	client/term.go 't.live = true' ''

guard "the deadlines of earlier calls" client TestARetryUnderAnOlderIDOutwaitsEveryEarlierCall \
	client/term.go 'max(t.earlier, date.Horizon())' 't.earlier'

guard "sending nothing without a fresh root" client TestNothingIsSentWithoutAFreshRoot \
	client/flush.go ' || !fresh {' ' || !fresh && false {'

guard "the right to all of a transaction's writes" internal/net/signing TestEveryPartOfATransaction \
	internal/net/pki/identity.go 't.Ops[i].Kind != wire.OpCheck &&' 't.Ops[i].Kind != wire.OpCheck && t.Ops[i].Withheld == nil &&'

guard "an archive's check of top openings" internal/archivist TestNothingFalseIsStored \
	internal/archivist/cuts.go 'a.checkTops(root.Root, reply.Shards); err != nil' 'error(nil); err != nil'

guard "an archive's check of a page list" internal/archivist TestNothingFalseIsStored \
	internal/archivist/pull.go 'data[0] != c.Data' 'len(data) == 0'

guard "an archive's check of several page lists at once" internal/archivist TestNothingFalseIsStored \
	internal/archivist/deltas.go 'err == nil && arrive' 'err == nil || arrive'

guard "an archive's check of pages" internal/archivist TestNothingFalseIsStored \
	internal/archivist/volume/check.go 'c.failed = append(c.failed, p.index)' ''

guard "the undoing of an archive's failed attempt" internal/archivist TestNothingFalseIsStored \
	internal/archivist/records.go '(c.begun || p.resumed)' 'false'

guard "a volume's fsync" internal/archivist TestAPowerCutAtAnyWriteLosesNothingReported \
	internal/archivist/volume/writer.go 'b.Commit(pebble.Sync)' 'b.Commit(pebble.NoSync)'

guard "the objects of an epoch that is reported" internal/archivist TestAPowerCutAtAnyWriteLosesNothingReported \
	internal/archivist/volume/writer.go 'err = w.export(&w.exporter, k)' '_ = k'

guard "the reading back of an object" internal/archivist TestARealBucketsFaultsCostOnlyTime \
	internal/archivist/objects/shelf.go '_, err := Read(ctx, store, path)' 'var err error'

guard "the last whole backup" internal/archivist TestExpiryReachesTheObjectsOnlyBehindAWholeSnapshot \
	internal/archivist/objects/discard.go 'return v.replaces(ctx, id, due, f.CharterEnd, shared)' 'return nil'

guard "the other ranges' say in a deletion" internal/archivist/objects TestARunStaysWhileAnotherRangeIsStuckInIt \
	internal/archivist/objects/discard.go '{v.wanted(), func(other RunID) bool { return other != id }}' ''

guard "the order of runs" internal/archivist/objects TestTwoRunsNeverJustifyEachOthersDeletion \
	internal/archivist/objects/discard.go 'return compareRuns(other, id) > 0' 'return other != id'

guard "the judging of the listing that is deleted" internal/archivist/objects TestNoListingThatIsShortHasARunDeleted \
	internal/archivist/objects/discard.go 'err := judge(t); err' 'err := error(nil); err'

guard "a deletion's look at the parts" internal/archivist/objects TestARunWhoseFirstEpochLacksAPartReplacesNone \
	internal/archivist/objects/discard.go '!v.readsHeirs || ' 'true || '

guard "a second listing of the charters" internal/archivist/objects TestACharterThatIsReplacedMeanwhileIsNotMissing \
	internal/archivist/objects/charter.go '!slices.Equal(paths, before)' 'before == nil'

guard "a segment's wait for its parts" internal/archivist TestANewBucketGetsThePartsThatWentToTheOld \
	internal/archivist/objects/upkeep.go 'r.parts[s][n] == 0 && r.parts[remote][n] == 0' 'n.first == 1<<60'

guard "the order of segments" internal/archivist TestASegmentThatFailsLeavesNoHoleInTheBucket \
	internal/archivist/objects/upkeep.go 'sent = group[0].first; err == nil' 'sent = group[0].first; true'

guard "the check of a block's signatures" internal/archivist TestNoFalseRootGetsIntoABlock \
	internal/archivist/objects/roots.go 'if rootlog.Signed(' 'if true || rootlog.Signed('

guard "the check of a replay" internal/archivist TestNoObjectIsBelieved \
	internal/tools/backup/replay.go 'data[0].Bytes() != r.shards.Find(shard.Number).Data' 'false'

guard "the objects of a late shard after a crash" internal/archivist TestAPowerCutWhileAShardComesLateLosesNothing \
	internal/archivist/volume/writer.go 'err = w.recallLate()' ''

guard "the bound on a copy's time" internal/archivist TestACopyGivesWayToFollowing \
	internal/archivist/pull.go ') >= p.copyUntil' ') == wire.NoEpoch'

guard "an archive's lease" internal/archivist TestAnArchiveThatMissedAPurgeServesNothingOfItAlone \
	internal/archivist/expire.go 'a.leaseRefusal() != nil || ' ''

guard "the hold of an archive with an old disk" internal/sealer/ledger TestAnArchiveThatSaysLessThanBeforeKeepsItsHold \
	internal/sealer/ledger/archives.go 'max(a.Next, a.Reached, 1)-1' 'max(a.Next, 1)-1'

guard "an expiry that lasts" internal/archivist TestEpochsExpire \
	internal/archivist/expire.go 'max(u.expired, first)' 'first'

guard "the care for an epoch's last sound copy" internal/sealer/ledger TestAnArchiveThatIsDownOrDamagedIsNoCopy \
	internal/sealer/ledger/archives.go ' && r.DamagedVolumes == 0' ''

guard "the hold's limit" internal/sealer/ledger TestTheWindowIsHeldForTheSlowestArchiveWithinTheHold \
	internal/sealer/ledger/archives.go '.interims >= usual {' '.interims >= 0 {'

guard "a window that only moves on" internal/sealer/ledger TestTheWindowIsHeldForTheSlowestArchiveWithinTheHold \
	internal/sealer/ledger/archives.go 'max(base, start)' 'base'

guard "the referral to archives" internal/node/reads TestReadersOfThePastAreSentToTheArchivesThatHaveIt \
	internal/node/reads/archives.go 'httpwire.NotHeld, "epoch %d has left' 'httpwire.OutsideWindow, "epoch %d has left'

# The simulation's seeds must notice these by themselves.
judges=(./internal/testing/sim -run TestSeeds -seeds 100)

sabotage "an id's two minutes" 'R7: .* too old' \
	internal/format/wire/interims.go 'epoch-min(epoch, seals)' 'epoch-min(epoch, seals, 8)'

sabotage "the order of transactions on one key" ': T3:' \
	internal/node/offers/offers.go 'return u.written || ' 'return '

sabotage "the conflict of a check with a write" ': T3:' \
	internal/node/offers/offers.go 'append(offer.Checkers, u.checkers...)' 'nil'

sabotage "a plain write's priority over an offer" ': T3:' \
	internal/node/offers/offers.go 'wire.OpCheck && u.plain' 'wire.OpCheck && false'

sabotage "taken transactions in the table of ids" ': T8:' \
	internal/node/replica/cutids.go 'e == nil && cut.taken != nil' 'false'

sabotage "the wait for the notice of an offer" ': T[89]:' \
	internal/node/replica/parts.go 'b.Body.OfferEpoch() <= r.epoch && ' ''

sabotage "the sealers' sole right to commit batches" ': T7:' \
	internal/node/replica/chain.go ' && b.Body.Commit() == nil &&' ' &&'

guard "the offers that an offer needs" internal/node/offers TestT7AllTheOffers \
	internal/node/offers/offers.go 'if lastOn[page] > 0 {' 'if false {'

guard "the check of the units that a seal subtracts" internal/sealer/offers TestT6NoFalseUnit \
	internal/sealer/offers/choose.go 'check); len(liars) > 0 {' 'check); false {'

guard "the test that every named cut was staged" internal/sealer/ledger TestT6AStagedSecond \
	internal/sealer/ledger/seal.go 'seconds := whole && ' 'seconds := (whole || true) && '

guard "fixed fences in a commit batch" internal/node/offers TestT7AllTheOffers \
	internal/node/store/pages/trial.go ', keepsFences: true' ''

guard "splitting the pages that parts write" internal/node/offers TestPagesThatOnly \
	internal/node/store/pages/apply.go 'withVisits(writes, parts,' 'withVisits(writes, nil,'

guard "the cut that offers are made on" internal/node/replica TestT4NoOffers \
	internal/node/replica/commit.go 'named > cut || named < cut && r.epoch == b.Body.Judged' 'named > b.Seq+cut'

guard "storing a commit batch with its parts" internal/node/replica TestT7AnOffering \
	internal/node/replica/seal.go 'batches = r.chain[:2]' 'batches = r.chain[:1]'

guard "a backup's check for a part that has failed" internal/node/replica TestT8ABackup \
	internal/node/replica/vet.go 'b.Met[j] && ' 'false && '

guard "asking for a missed commit batch" internal/testing/sim TestT7ANodeThatMissed \
	internal/node/replica/missed.go 'max(loggedSeq, b.Seq+1)' 'max(loggedSeq, b.Seq)'

guard "a cache's check of openings" internal/testing/sim TestCachesServeNothing \
	internal/node/cache/check.go 'if c.cfg.Checker.CheckSlots(slots, &c.bases) {' 'if len(slots) >= 0 {'

guard "a cache's hashing of values" internal/testing/sim TestCachesServeNothing \
	internal/node/cache/origin.go '&page.Record{Key: key}, uint16' '&page.Record{Key: key, ValueHash: sha256.Sum256(value)}, uint16' \
	internal/node/cache/page.go 'page.SumAll(b.values)' ''

guard "passing commit batches on" internal/testing/sim TestT7ALearner \
	internal/node/notice.go 'n.links.Feed(s, s.SetState(state, n.session.Epoch()))' 's.SetState(state, n.session.Epoch())'

guard "an epoch's wait for its commit batches" internal/testing/sim TestATransactionTakesOneEpoch \
	internal/node/readable/readable.go 'p.awaited[s] = i' ''

guard "counting a copy that awaits its commit batch" internal/testing/sim TestAMoveEndsThoughEvery \
	internal/node/recovery/gaps.go 'c.AwaitsCommit() || ' ''

guard "whole beats for a slow shard" internal/testing/sim TestT10OffbeatsStarveNoSlowShard \
	internal/node/pace/offers.go 'return beat < o.slowUntil' 'return false'

guard "a round's budget for parts" internal/testing/sim TestABacklogTooLarge \
	internal/node/pace/budget.go 'max(b.floor, min(all, b.limit)/deepestCut)' 'b.limit'

guard "publishers' shares of a batch" internal/node/replica TestT2OnePublishers \
	internal/node/replica/turns.go 'cmp.Compare(ahead[i], ahead[j])' 'cmp.Compare(i, j)'

guard "the outcomes of a replica that is reset" internal/node/replica TestR7AReplicaThatIsReset \
	internal/node/replica/replica.go 'Computed{Applied: b.Applied, Met: b.Met}' 'Computed{}'

guard "a split's priority over offers" internal/testing/sim TestAShardThatOffers \
	internal/node/reshape/reshape.go ' || s.State().SplitTo != 0 && p.readyToSplit(s)' ''

guard "the comparison of a multiproof with its slot" internal/node/store/pages TestAidsGiveThePrimarysState \
	internal/node/store/pages/apply.go 'oldAndNew[2*n] != v.Values().Get(slot)' 'oldAndNew[2*n] != v.Values().Get(slot) && false'

guard "a deletion's neighbours in a multiproof" internal/node/store/pages TestAMultiproofForOtherWrites \
	internal/node/store/pages/multiproof.go 'len(changes) > 0 && changes[0].Deleted && bytes' 'false && bytes'

guard "each write's cell in a multiproof" internal/node/store/pages TestAMultiproofForOtherWrites \
	internal/node/store/pages/multiproof.go '!ok || !b.patchesHold(order)' '!ok'

guard "the page's own end, for an append under a multiproof" internal/node/store/pages TestMultiproofsGiveTheSameSplits \
	internal/node/store/pages/multiproof.go 'last.At+last.Old < cells' 'last.At < 0'

guard "a retry's search of the unsealed batches" internal/node/replica TestRetriesFindTheirWrites \
	internal/node/replica/primary.go '{ return b.await(id, t) }' '{ return false }'

guard "the memory of a squeeze" internal/node/store/pages TestALimitThatRisesAndFalls \
	internal/node/store/pages/resident.go 's.ebbCalls.Load() > 0' 'false'

guard "keeping whole pages out of a full cache of values" internal/node/store/pages TestAFullCacheOfValues \
	internal/node/store/valuecache/valuecache.go 'v.Bytes()/holders <= sizeBytes' 'sizeBytes > holders'

guard "the checksum of a state diff" internal/node/store/pages TestAStateDiffIsRefused \
	internal/node/store/pages/statediff.go ' || checksumOf(changes, v, f.pages) != f.checksum' ''

guard "the second member's word for a state diff" internal/testing/sim TestAStateDiffFromOneMember \
	internal/node/aids/inbox.go 'bytes.Equal(a.Data, b.Data)' 'bytes.Equal(a.Data, a.Data)'

guard "the silence of a backup that gets state diffs" internal/testing/sim TestABatchFromAStateDiffIsNotAttested \
	internal/node/replica/replica.go 'b.FromDiff || !r.keepsDate' '!r.keepsDate'

guard "the seal on the offbeat" internal/testing/sim TestTheDeathOfAnAttester \
	internal/sealer/cadence/cadence.go '; c.offbeatAhead && ' '; false && '

guard "a full link's rest from multiproofs" internal/testing/sim TestAFullLinkCarries \
	internal/node/aids/take.go 'p.Pulse.Count >= m.Pulses+overtakingPulses' 'false'

guard "computing a batch from a state diff that a seal has passed by" internal/testing/sim TestABackupThatSendsStateDiffs \
	internal/node/aids/take.go 'first.StateDiffAt+epoch/attestPart < x.host.SealedAt()' 'false'

# The dishonest node is built from the checkout, and the honest ones lack the safeguard.
judges=(./internal/testing/e2e -run TestDishonestNodes/one)

sabotage "backups' check of signatures" 'has .* = "forged"' \
	internal/node/intake/signatures.go 'slices.Contains(publishers, nil)' 'false' \
	internal/node/intake/signatures.go 'slices.ContainsFunc(publishers, hasRate)' 'false' \
	internal/node/intake/signatures.go '!seen[p] {' 'p != nil && !seen[p] {'

sabotage "backups' check for a replay" 'has .* = "honest, and old"' \
	internal/node/replica/vet.go 'case sealed:' 'case sealed && false:'

sabotage "backups' check for a revoked publisher" 'has .* = "revoked"' \
	internal/node/replica/vet.go 'return true, errBarred' ''

guard "backups' refusal of a write that leaves no version" internal/testing/sim TestH4NoBackupAttests \
	internal/node/replica/history.go 'if slices.ContainsFunc(all, mayCover) {' 'if slices.ContainsFunc(all, mayCover) && false {'

guard "backups' check of a batch's kept prefixes" internal/testing/sim TestH4NoBackupAttests \
	internal/node/replica/history.go 'return true, errWrongKept' ''

guard "the ledger's test of a date" internal/sealer/ledger TestH1 \
	internal/sealer/ledger/seal.go 'cut.Date != 0 && cut.Date != l.Epoch ||' ''

guard "two members' word for a date" internal/testing/sim TestH1NoMembersWord \
	internal/sealer/proposer/pool.go 'c.Date != d.Date ||' ''

guard "backups' refusal of a kept key that is written twice" internal/testing/sim TestH7NoBackupAttests \
	internal/node/replica/vet.go 'case d.keptTwice:' 'case false:'

guard "backups' test of a rollback" internal/testing/sim TestH7NoBackupAttests \
	internal/node/replica/vet.go '!r.mayRollBack(b)' 'false'

guard "one date for a cut" internal/testing/sim TestH7NoBackupAttests \
	internal/node/replica/rollback.go '(before == 0 || b.Body.Date() == before) && ' ''

guard "later dates for a slow shard" internal/testing/sim TestH7AShardThatIsTooSlow \
	internal/node/replica/dating.go 'case d.missed || d.slack > 0:' 'case false:'

guard "the forecast of a date" internal/testing/sim TestH7LateNotices \
	internal/node/schedule/dates.go 'epoch++' ''

guard "kept writes' giving way to a transaction" internal/testing/sim TestT10WritesToAKeptKey \
	internal/node/replica/dating.go 'claims.bar(q.write)' 'claims.bar(q.write) && false'

guard "kept writes' giving way to a split" internal/testing/sim TestKeptWritesStarveNoSplit \
	internal/node/replica/dating.go 'PutOffKept() { r.kept.putOffAll() }' 'PutOffKept() {}'

guard "the excuse of a primary whose kept key is busy" internal/testing/sim TestAppealsThatWaitForOneKey \
	internal/node/appeals/appeals.go ' || a.keyWentTo(state.Cut)' ''

guard "the sealers' refusal of batches from before a closing" internal/testing/sim TestH4NoBatchFromBefore \
	internal/sealer/ledger/history.go 'h.Still <= s.Epoch' 'false' \
	internal/sealer/ledger/statement.go 'e.JudgedLag != 0' 'false' \
	internal/sealer/proposer/pool.go 's.Epoch <= c.until &&' ''

guard "the ledger's test of a split among versions" internal/sealer/ledger TestH3 \
	internal/sealer/ledger/seal.go '&& !l.separates(split.At)' ''

guard "the test of whether a write changes its key" internal/testing/sim TestHistorySeeds \
	internal/format/wire/history.go ' && changes(op)' ''

guard "a verifier's test that a root is from the kept epochs" internal/testing/e2e TestHistory \
	verify/history.go 'p == nil || !v.key.Precedes(p.From, epoch) || q.KeysOnly' 'p == nil || q.KeysOnly'

guard "the wait for a full stop before a folder is converted" internal/testing/e2e TestAMachineThatIsUpgradedAloneCanGoBack \
	internal/app/daemon/format.go 'why == nil && witnessed' 'witnessed'

guard "the check that every live process has a format" internal/sealer/admin TestAFormatNeedsEveryProcessThatMayBeUp \
	internal/sealer/admin/upgrade.go 'len(behind) > 0' 'false'

guard "a backup's complaint of an ignored appeal" internal/testing/sim TestAPrimaryThatCensorsIsReplaced \
	internal/node/complaints/complaints.go 'c.Ignored, c.Unserved = o.appeals.FailedIn(s)' ''

guard "the ban on a censor" internal/testing/sim TestAPrimaryThatCensorsIsReplaced \
	internal/sealer/failover/complaints.go 'a.ban(w, shard.Primary, ledger.AllShards, censorBan)' ''

guard "a backup's check that an appeal can be ordered" internal/testing/sim TestNoPublisherUnseatsAnHonestPrimary \
	internal/node/replica/appeal.go 'return r.host.OldestID(' 'return true || r.host.OldestID('

guard "a failing primary's excuse for an appeal" internal/testing/sim TestAPrimaryInTroubleIsNotTakenForACensor \
	internal/node/appeals/appeals.go ' || d.primaryFails(s)' ''

guard "the ban on a primary that misses offers" internal/testing/sim TestAPrimaryThatCensorsATransactionLosesTheShard \
	internal/sealer/failover/handbacks.go ' && a.unfitness(shard, shard.Primary) == 0' ''

guard "the leader's check of an appealed offer's rank" internal/testing/sim TestAPrimaryThatCensorsATransactionLosesTheShard \
	internal/sealer/offers/misses.go 'return r.txns[m.Part] != nil' 'return false && r.txns[m.Part] != nil'

guard "the planner's shunning of a censor" internal/testing/sim TestACensorGainsNothingByMissing \
	internal/sealer/planner/spread.go ' !r.state.Bans.Name(p, r.state.Epoch) &&' ''

guard "the second reporter of a miss" internal/testing/sim TestNoAppealOfAPartUnseatsAnHonestPrimary \
	internal/sealer/offers/misses.go '-doubtful >= most' ' >= most'

guard "a rival's right to an appealed part's key" internal/testing/sim TestNoAppealOfAPartUnseatsAnHonestPrimary \
	internal/node/appeals/misses.go ' || a.rightfulSeq > a.cutSeq' ''

guard "an appeal's way past an overload" internal/testing/sim TestAnAppealIsOrderedByAPrimaryThatIsOverloaded \
	internal/node/intake/admit.go 'sourceOf(t) == fromBackup' 'sourceOf(t) > fromBackup'

guard "strain: the priority of overdue batches" internal/sys/sched TestTheLagIs \
	internal/sys/sched/turns.go 'ts.lag > overdueLag' 'false'

guard "appeals: the receipt for a round's offers" internal/testing/sim TestOnlyThePrimaryThatStalls \
	internal/node/appeals/chances.go 'got.Seq != r.seq || feigns' 'feigns'

guard "appeals: the doubt of a node that says it is full" internal/testing/sim TestOnlyThePrimaryThatStalls \
	internal/node/appeals/chances.go 'got.Seq != r.seq || feigns' 'got.Seq != r.seq || feigns && false'

guard "appeals: the limit on excuses" internal/testing/sim TestAPrimaryWhoseAccomplice \
	internal/node/appeals/bypass.go 'a.against != 0' 'false'

guard "appeals: the turns of shards with excuses" internal/sealer/failover/rule TestShardsWithExcusesGoByTurns \
	internal/sealer/failover/rule/rule.go '|| r.hasTurn(c.Shard, now)' '|| true'

guard "strain: the preference for members as sources" internal/testing/sim TestAMemberCatchesUpFromAMember \
	internal/node/peers/holders.go 'case !s.Is(recovery.Absent) &&' 'case false &&'

guard "strain: a learner's patience" internal/testing/sim TestALearnerGivesWay \
	internal/node/peers/holders.go 's.Shard()) && !s.Member()' 's.Shard()) && false'

guard "strain: a learner's hurry" internal/testing/sim TestALearnerHurries \
	internal/node/recovery/queue.go 'c.hurried.Store(c.repair.vital)' ''

guard "strain: the gate of reads" internal/node/api TestReadsBeyondTheirShare \
	internal/node/api/shed.go 'retryAfter := s.Gate().Enter()' 'retryAfter := time.Duration(0)'

guard "strain: the share of upkeep" internal/sys/sched TestEachClassHasItsShare \
	internal/sys/sched/turns.go 'case ts.upkeepDebt <= 0:' 'case false:'

guard "strain: the low priority of hot reads" internal/sys/sched TestAFloodOfLowPriority \
	internal/sys/sched/gate.go 'g == nil || g.await(&g.low) == 0' 'true'

guard "strain: the hot shards' giving way" internal/node/reads TestAHotShardsReadsGiveWay \
	internal/node/reads/lines.go 'Tight() && floods ||' 'Tight() && floods && h == nil ||'

guard "strain: the ration of cold reads" internal/node/reads TestOnlyColdReadsAreTurnedAway \
	internal/node/reads/cut.go '!s.cfg.Gate.EnterLow()' 'false' \
	internal/node/reads/open.go 's.giveWay(t)' 'nil'

guard "strain: the trail after a restart" internal/node/store/versions TestAPartialVersionAgrees \
	internal/node/store/versions/retrace.go 'if !due ||' 'if true || !due ||'

guard "a watcher's search for the next archived epoch" internal/testing/e2e TestAnArchivesOutageLeaves \
	client/watchgaps.go 'w.gap.end+w.gap.slack(), w.latest' 'w.latest'

guard "a watch's wait until what it passes is gone" client TestASlowWatchResumes \
	client/watchgaps.go 'uint64(0); epoch > g.end; {' 'uint64(0); false && epoch > g.end; {'

guard "the ledger's test of a cut's judged epoch" internal/sealer/ledger TestNoBatchIsSealedOnceAStatement \
	internal/sealer/ledger/seal.go ' || cut.Judged < l.judgedFrom' ''

guard "a sealer's own room in a hold" internal/testing/chaos TestSealersThatAHoldLeavesNoRoom \
	internal/sealer/archiving/archiving.go 'cost.Margins = []int64{cost.FreeBytes}' ''

guard "the checksum of a part of a past table" internal/sealer/chronicle TestARunIsReadAloneAndChecked \
	internal/sealer/chronicle/index.go 'crc32.ChecksumIEEE(data) != s.sum' 'false'

guard "the keeping of an upper half that only hearsay omits" internal/testing/sim TestASplitThatIsKnownOnlyByHearsay \
	internal/node/pipeline/commit.go 'child == nil && !c.session.Informed()' 'false'

guard "the comparison of a cut's outcomes" internal/testing/sim TestABackupThatMiscomputesAnOutcome \
	internal/node/replica/seal.go 'last.Position != r.state.Cut || r.decidesAsSealed' 'true || r.decidesAsSealed'

guard "a merge's wait for request ids" internal/sealer/ledger TestAMergeWaitsUntilItIsSafe \
	internal/sealer/ledger/merge.go 'right.IDsEpoch > expired' 'false'

guard "a merge's wait for a pin from before a split" internal/sealer/ledger TestAMergeWaitsUntilItIsSafe \
	internal/sealer/ledger/merge.go 's.ProvesAny(left.FirstEpoch, left.SplitEpoch)' 'false'

guard "a backup's check of the records in a merge" internal/testing/sim TestM3APrimaryCannotForge \
	internal/node/replica/vet.go 'r.forges(b)' 'false'

guard "a primary's check of the records for a merge" internal/testing/sim TestM3AHolderCannotSpoil \
	internal/node/reshape/merge.go ' == next.Data' ' == repair.DataOf(params, m)'

guard "the test for an earlier cut of an absorbed shard" internal/sealer/ledger TestACutOfTheAbsorbedShard \
	internal/sealer/ledger/merge.go ' && right.Cut.Seq == left.Absorbs.Seq' ''

guard "the test for a cut of an absorbed shard in the same seal" internal/sealer/ledger TestACutOfTheAbsorbedShard \
	internal/sealer/ledger/seal.go ' || yields(old, cut, cuts)' ''

guard "the keeping of an absorbed shard for a pin" internal/testing/sim TestM5AnAbsorbedShardKeeps \
	internal/sealer/ledger/merge.go ' && !s.ProvesAny(shard.FirstEpoch, shard.AbsorbedEpoch)' ''

guard "the naming of an absorbed shard's later holders" internal/testing/sim TestM5AnAbsorbedShardKeeps \
	internal/sealer/lookups/holders.go 'now == nil {' 'true {'

guard "the keeping of a folder for an absorbed shard" internal/testing/sim TestM5AFolderStays \
	internal/node/diskfault/unread.go 'status.Shards, status.Absorbed' 'status.Shards'

guard "the higher start of a reused number" internal/testing/sim TestM6OldCopiesGiveWay \
	internal/sealer/ledger/merge.go 'FirstSeq: s.Cut.Seq + 1,' ''

guard "a split's wait for the deletion of an old copy" internal/testing/sim TestM6OldCopiesGiveWay \
	internal/node/pass.go 'for !n.upkeep.AwaitsNumber(s) {' 'for {'

guard "the deletion of old rows in a merged range" internal/node/store TestNoRecordReturnsOrGoes \
	internal/node/store/pages/merge.go 'more := g.Set != nil' 'more := false'

guard "the keeping of a merge's rows until its version edit" internal/node/store TestACompactionKeepsTheRowsOfAMerge \
	internal/node/store/versions/commit.go 's.expectMerges(p)' ''

guard "a repair's wait for compactions after a merge" internal/node/store TestARepairPastAMerge \
	internal/node/store/versions/merge.go 'grows && h.set.Compacting()' 'grows && false'

guard "the range of the version edit after a pin" internal/node/store TestNoRecordReturnsOrGoes \
	internal/node/store/versions/backfill.go 'h.eraOf(h.edits[i+1].seq) == k' 'false'

guard "the deletion of an unfinished repair under a reused number" internal/node/store TestAReusedNumberHasNothing \
	internal/node/store/versions/commit.go 'if v.Reuses() {' 'if false {'

guard "outcomes: a backup's test of the deadline" internal/testing/sim TestAWriteThatAPrimaryCalledRefusedIsNeverSealed \
	internal/node/replica/vet.go 'b.Evidence.Deadline != 0 &&' 'false &&'

guard "outcomes: a primary's test of the deadline" internal/testing/sim TestOutcomeSeeds \
	internal/node/replica/primary.go '!proof.Group.Allows(r.host.BeatOf(r.epoch))' 'false' \
	internal/node/replica/vet.go 'b.Evidence.Deadline != 0 &&' 'false &&'

guard "outcomes: a refusal's wait for the judged lag" internal/testing/sim TestAWriteThatIsHeldBack \
	verify/outcome.go 'r.Deadline < o.judgedFromBeat' 'r.Deadline <= o.judgedFromBeat'

guard "outcomes: the end of absences with an id's life" internal/testing/sim TestAMergeMakesNoSealedWriteLookRefused \
	verify/outcome.go ' || !lives:' ':'

guard "outcomes: the end of failures with an id's life" verify TestOutcomeVectors \
	verify/outcome.go ' && (lives || found.Outcome != idtable.Failed)' ''

guard "outcomes: the range of a proof's shard" verify TestOutcomeVectors \
	verify/outcome.go ' || !page.Within(r.Key, o.shards[i].lo, o.shards[i].hi)' ' || page.Within(r.Key, nil, nil) == false'

guard "outcomes: every cut since an id's epoch" verify TestOutcomeVectors \
	internal/crypto/idtable/check.go 'absent := c.start.Epoch <= q.IDEpoch' 'absent := true'

guard "outcomes: the hidden entries beside an absence" internal/crypto/idtable TestAProofAnswersItsQuestions \
	internal/crypto/idtable/check.go 'at); mayBeHidden {' 'at); mayBeHidden && false {'

guard "outcomes: the earliest failed condition" verify TestOutcomeVectors \
	verify/outcome.go 'best.Outcome = Doomed' '_ = Doomed'

guard "outcomes: the owner of a bound id" internal/net/signing TestOnlyItsOwnerSignsABoundID \
	internal/net/signing/checker.go ' && owns(c.group.Signer, id)' ''

guard "outcomes: the proof of cuts that have left memory" internal/testing/sim TestOutcomesAreProvenFromTheDisk \
	internal/node/ids/prover.go 'p.disk.recall(rc, diskEpochs)' ''

guard "outcomes: the end of an appeal at its deadline" internal/node/appeals TestAnAppealEndsWithItsDeadline \
	internal/node/appeals/appeals.go 'case d.late(a):' 'case false:'

guard "outcomes: the flat hash of an earlier format's stored ids" internal/testing/e2e TestIDsOfAnEarlierFormat \
	internal/node/replica/cutids.go 'if !cut.flat {' 'if true {'

guard "outcomes: the flat hash of an earlier format's logged batches" internal/testing/e2e TestIDsOfAnEarlierFormat \
	internal/node/replica/cut.go 'flat: d.flat}' '}'

exit $status
