package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const holdEpochs = 10

func aboutArchives(change wire.ArchiveChange) wire.Amendment {
	change.EpochInterval = time.Second
	return wire.Amendment{Archive: &change}
}

func joinArchive(t *testing.T, l *Ledger, keys wire.KeyRange) wire.Peer {
	t.Helper()
	n := byte(l.ArchivesJoined + 1)
	a := aboutArchives(wire.ArchiveChange{Keys: keys, Retain: &wire.Retention{For: -1, Hold: holdEpochs * time.Second, DiskBytes: -1}})
	a.Invite = invite(n, wire.PeerInfo{ID: wire.NewArchive, Addr: fmt.Sprint("archive", n, ":1")}).Invite
	amend(t, l, a, "")
	amend(t, l, wire.Amendment{Join: &wire.Join{Digest: wire.Hash{n}, Key: wire.Hash{n}}}, "")
	return wire.Archive(int(n))
}

// keeps has an archive report the epochs from first up to next.
func keeps(t *testing.T, l *Ledger, p wire.Peer, first, next uint64) {
	t.Helper()
	r := &wire.ArchiveReport{Seen: l.Epoch, Next: next, Kept: wire.SetOf(wire.Epochs{First: first, End: next})}
	amend(t, l, aboutArchives(wire.ArchiveChange{From: p, Report: r}), "")
}

// sealUntil seals up to an epoch, and checks that the window's start never moves back, and survives a snapshot.
func sealUntil(t *testing.T, l *Ledger, epoch uint64, interim bool, wantStart uint64) {
	t.Helper()
	for l.Epoch < epoch {
		start := l.WindowStart()
		apply(t, l, &Entry{Seal: &Seal{Epoch: l.Epoch + 1, Interim: interim}})
		restored, err := Restore(params, codec.Append(nil, &l.State))
		if err != nil || l.WindowStart() < start || restored.WindowStart() != l.WindowStart() {
			t.Fatalf("epoch %d: the window's start went from %d to %d (%v)", l.Epoch, start, l.WindowStart(), err)
		}
		*l = *restored
	}
	if l.WindowStart() != wantStart {
		t.Fatalf("epoch %d: the window starts at %d, want %d", l.Epoch, l.WindowStart(), wantStart)
	}
}

func TestTheWindowIsHeldForTheSlowestArchiveWithinTheHold(t *testing.T) {
	l := started(t)
	sealUntil(t, l, 10, false, 7)
	slow, quick := joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 14, false, 7) // Their history begins with the window.
	keeps(t, l, slow, 7, 10)
	keeps(t, l, quick, 7, 15)
	sealUntil(t, l, 9+holdEpochs+window, false, 9)
	sealUntil(t, l, l.Epoch+1, false, 14)
	if gaps := l.Directory().Gaps(l.Directory().Find(slow)); len(gaps) != 1 || gaps[0] != (wire.Epochs{First: 10, End: 14}) {
		t.Errorf("got the gaps %v, want epochs 10 to 13", gaps)
	}

	// Neither a longer hold nor an archive that wants what is gone brings any of it back.
	amend(t, l, aboutArchives(wire.ArchiveChange{Retain: &wire.Retention{For: -1, Hold: time.Hour, DiskBytes: -1}}), "")
	sealUntil(t, l, 40, false, 14)
	amend(t, l, wire.Amendment{Remove: slow, Force: true}, "")
	keeps(t, l, quick, 7, 41)
	sealUntil(t, l, 41, false, 38)
}

func TestInterimSealsUseUpNoneOfTheHold(t *testing.T) {
	l := started(t)
	keeps(t, l, joinArchive(t, l, wire.KeyRange{}), 0, 1)
	sealUntil(t, l, window+2, false, 0)
	sealUntil(t, l, 100, true, 0)
	sealUntil(t, l, 100+holdEpochs-2, false, 0)
	sealUntil(t, l, 100+holdEpochs-1, false, 100+holdEpochs-1-window)
}

// halve seals so many intervals in two halves each.
func halve(t *testing.T, l *Ledger, intervals int) {
	t.Helper()
	for i := range 2 * intervals {
		apply(t, l, &Entry{Seal: &Seal{Epoch: l.Epoch + 1, Interim: i%2 == 0}})
	}
}

func TestInterimSealsMakeNoArchiveSeemDown(t *testing.T) {
	const patience = 3*wire.ReportEpochs + 5
	l := started(t)
	l.Format = release.Five
	p := joinArchive(t, l, wire.KeyRange{})
	for _, step := range []struct {
		intervals int
		up        bool
	}{{patience, true}, {1, false}} {
		halve(t, l, step.intervals)
		if d := l.Directory(); d.Up(d.Find(p)) != step.up {
			t.Errorf("epoch %d: up is %v", l.Epoch, !step.up)
		}
	}
}

// An archive goes by this count to finish, or give up, a copy before the window moves on.
func TestAnArchiveIsToldWhatIsLeftOfItsHold(t *testing.T) {
	l := started(t)
	l.Format = release.Five
	p := joinArchive(t, l, wire.KeyRange{})
	keeps(t, l, p, 0, 1)
	for used := uint64(0); l.WindowStart() == 0; used = l.Epoch - l.Directory().Find(p).HoldInterims {
		if used > holdEpochs+window {
			t.Fatalf("epoch %d: the hold lasts, though %d of its epochs are said to be used", l.Epoch, used)
		}
		halve(t, l, 1)
	}
	if used := l.Epoch - l.Directory().Find(p).HoldInterims; used < holdEpochs+window {
		t.Errorf("epoch %d: the hold has ended, though only %d of its epochs are said to be used", l.Epoch, used)
	}
}

func TestInterimSealsUseUpNoneOfABan(t *testing.T) {
	const intervals = 10
	l := started(t)
	l.Format = release.Five
	apply(t, l, &Entry{Bans: []Ban{{Node: 1, Shard: AllShards, UntilEpoch: l.Epoch + intervals}}})
	if halve(t, l, intervals-1); !l.Bans.Cover(1, 0, l.Epoch) {
		t.Error("it has ended early")
	}
	for range 2 {
		if halve(t, l, 1); l.Bans.Cover(1, 0, l.Epoch) {
			t.Errorf("it still holds at epoch %d", l.Epoch)
		}
	}
}

func TestANodeShortOfRoomEndsTheHold(t *testing.T) {
	l := started(t)
	joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 8, false, 0)
	amend(t, l, aboutArchives(wire.ArchiveChange{Release: true}), "")
	sealUntil(t, l, 8, false, 8-window)
}

func TestReportsThatAreLateOrOfTheFutureAreIgnored(t *testing.T) {
	l := started(t)
	p := joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 5, false, 0)
	keeps(t, l, p, 0, 5)
	for _, r := range []wire.ArchiveReport{{Seen: 4, Next: 1}, {Seen: 6, Next: 1}, {Seen: 5, Next: 7}} {
		if amend(t, l, aboutArchives(wire.ArchiveChange{From: p, Report: &r}), ""); l.Archives[0].Next != 5 {
			t.Errorf("the report %+v was taken", r)
		}
	}
}

func TestTheLastCopyOfAnEpochIsRemovedOnlyByForce(t *testing.T) {
	l := started(t)
	whole, lower := joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{Hi: []byte("k")})
	sealUntil(t, l, 10, false, 0)
	keeps(t, l, whole, 0, 11)
	keeps(t, l, lower, 0, 11)
	sealUntil(t, l, 11, false, 8)
	amend(t, l, wire.Amendment{Remove: whole}, "only archive-1 has")
	upper := joinArchive(t, l, wire.KeyRange{Lo: []byte("k")})
	keeps(t, l, upper, 3, 12)
	amend(t, l, wire.Amendment{Remove: whole}, "epochs 0 to 2")
	keeps(t, l, upper, 0, 12)
	amend(t, l, wire.Amendment{Lease: &wire.Lease{Holder: 1, Epoch: 2, Epochs: 5}}, "") // An export needs no pin.
	amend(t, l, wire.Amendment{Remove: whole}, "")
	amend(t, l, wire.Amendment{Remove: whole}, "")
	amend(t, l, wire.Amendment{Remove: upper, Force: true}, "")
	amend(t, l, wire.Amendment{Lease: &wire.Lease{Holder: 1, Epoch: 2, Epochs: 5}}, "left the proof window")
	amend(t, l, wire.Amendment{Remove: wire.Archive(4)}, "no archive called")
	if next := joinArchive(t, l, wire.KeyRange{}); !l.IsRevoked(wire.Hash{1}) || l.Archives[1].ID != next || len(l.Pins) > 0 || l.Node(lower) != nil {
		t.Errorf("got the archives %+v and the pins %v", l.Archives, l.Pins)
	}
}

func TestAnArchiveThatIsDownOrDamagedIsNoCopy(t *testing.T) {
	l := started(t)
	first, second := joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 10, false, 0)
	keeps(t, l, first, 0, 11)
	keeps(t, l, second, 0, 11)
	sealUntil(t, l, 40, false, 37)
	amend(t, l, wire.Amendment{Remove: first}, "only archive-1 has")
	damaged := &wire.ArchiveReport{Seen: l.Epoch, Next: 11, Kept: l.Archives[1].Kept, DamagedVolumes: 1}
	amend(t, l, aboutArchives(wire.ArchiveChange{From: second, Report: damaged}), "")
	amend(t, l, wire.Amendment{Remove: first}, "only archive-1 has")
	keeps(t, l, second, 0, 11)
	amend(t, l, wire.Amendment{Remove: first, Unchecked: l.Epoch + 1}, "only archive-1 has")
	amend(t, l, wire.Amendment{Remove: first}, "")
}

func TestAnArchiveThatWasRemovedVouchesForNoOther(t *testing.T) {
	l := started(t)
	all := []wire.Peer{joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{})}
	sealUntil(t, l, 10, false, 0)
	for _, p := range all {
		keeps(t, l, p, 0, 11)
	}
	amend(t, l, wire.Amendment{Remove: all[0], Unchecked: 10}, "")
	amend(t, l, wire.Amendment{Remove: all[1], Unchecked: 10}, "another archive was removed")
	amend(t, l, wire.Amendment{Remove: all[1], Unchecked: 11}, "")
}

func TestBadRangesAndRetentionsAreRefused(t *testing.T) {
	l := started(t)
	a := aboutArchives(wire.ArchiveChange{Keys: wire.KeyRange{Lo: []byte("b"), Hi: []byte("a")}})
	a.Invite = invite(1, wire.PeerInfo{ID: wire.NewArchive}).Invite
	amend(t, l, a, "must start before it ends")
	amend(t, l, aboutArchives(wire.ArchiveChange{Retain: &wire.Retention{}}), "longer than zero")
	amend(t, l, aboutArchives(wire.ArchiveChange{Retain: &wire.Retention{For: 1, Hold: wire.MaxHold + 1}}), "hold at most")
	if len(l.Invitations) > 0 || l.Retention() != wire.DefaultRetention {
		t.Errorf("got %v and %+v after refusals", l.Invitations, l.Retention())
	}
}

func TestAShardThatNoArchiveHasHoldsUpNoRemoval(t *testing.T) {
	l := started(t)
	first, second := joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 10, false, 0)
	lacksAShard := func(p wire.Peer) {
		r := &wire.ArchiveReport{Seen: l.Epoch, Next: 11, Kept: wire.EpochSet{{End: 11}}, Partial: wire.EpochSet{{First: 2, End: 4}}}
		amend(t, l, aboutArchives(wire.ArchiveChange{From: p, Report: r}), "")
	}
	keeps(t, l, first, 0, 11)
	lacksAShard(second)
	sealUntil(t, l, 11, false, 8)
	amend(t, l, wire.Amendment{Remove: first}, "epochs 2 to 3")
	lacksAShard(first)
	amend(t, l, wire.Amendment{Remove: first}, "")
}

func TestTheLastCopyOfALeasedEpochCountsPastTheRetention(t *testing.T) {
	l := started(t)
	old, young := joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 10, false, 0)
	keeps(t, l, old, 0, 11)
	keeps(t, l, young, 5, 11)
	sealUntil(t, l, 11, false, 8)
	amend(t, l, wire.Amendment{Lease: &wire.Lease{Holder: 1, Epoch: 2, Epochs: 5}}, "")
	r := &wire.ArchiveReport{Seen: 11, Next: 12, Expired: 5, Oldest: 5, Kept: wire.EpochSet{{First: 5, End: 12}}}
	amend(t, l, aboutArchives(wire.ArchiveChange{From: young, Report: r}), "")
	amend(t, l, wire.Amendment{Remove: old}, "epochs 2 to 2")
}

func TestAnArchiveThatSaysLessThanBeforeKeepsItsHold(t *testing.T) {
	l := started(t)
	p := joinArchive(t, l, wire.KeyRange{})
	for l.Epoch < 40 {
		keeps(t, l, p, 1, l.Epoch+1)
		apply(t, l, &Entry{Seal: &Seal{Epoch: l.Epoch + 1}})
	}
	sealUntil(t, l, 46, false, 39)
	keeps(t, l, p, 1, 5) // Its newest volume cannot be read.
	sealUntil(t, l, 39+holdEpochs+window, false, 39)
	sealUntil(t, l, l.Epoch+1, false, l.Epoch+1-window)
}
