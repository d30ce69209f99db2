package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func retainFor(t *testing.T, l *Ledger, d time.Duration) {
	t.Helper()
	amend(t, l, aboutArchives(wire.ArchiveChange{Retain: &wire.Retention{For: d, Hold: -1, DiskBytes: -1}}), "")
}

// twoArchives returns a ledger at epoch 40, whose archives both list the first eleven epochs.
func twoArchives(t *testing.T) *Ledger {
	l := started(t)
	first, second := joinArchive(t, l, wire.KeyRange{}), joinArchive(t, l, wire.KeyRange{})
	sealUntil(t, l, 10, false, 0)
	keeps(t, l, first, 0, 11)
	keeps(t, l, second, 0, 11)
	sealUntil(t, l, 40, false, 37)
	return l
}

func reportExpired(t *testing.T, l *Ledger, before uint64) {
	t.Helper()
	amend(t, l, aboutArchives(wire.ArchiveChange{From: wire.Archive(1), Report: &wire.ArchiveReport{Seen: l.Epoch, Next: 11, Expired: before}}), "")
}

func TestWhatAShorterRetentionLetExpireStaysSo(t *testing.T) {
	l := twoArchives(t)
	if reportExpired(t, l, 9); len(l.Directory().Keeping(nil, 2)) != 1 {
		t.Error("an archive was believed about more than the retention allows")
	}
	for _, d := range []time.Duration{38 * time.Second, time.Hour, 35 * time.Second, wire.Forever} {
		retainFor(t, l, d)
	}
	sealUntil(t, l, 42, false, 39)
	d := l.Directory()
	if want := []wire.PastRetention{{For: 35 * time.Second, Until: 40}}; !slices.Equal(d.Shorter, want) {
		t.Errorf("got %v, want %v", d.Shorter, want)
	}
	if expired, kept := d.Keeping(nil, 4), d.Keeping(nil, 5); len(expired) != 0 || len(kept) != 1 {
		t.Errorf("readers are sent to %v for the last expired epoch, and to %v for the next", expired, kept)
	}
}

func TestALeaseKeepsAnArchivedEpochFromExpiring(t *testing.T) {
	l := twoArchives(t)
	lease := func(holder, epoch uint64, epochs uint32, wantErr string) {
		t.Helper()
		amend(t, l, wire.Amendment{Lease: &wire.Lease{Holder: holder, Epoch: epoch, Epochs: epochs}}, wantErr)
	}
	wantKept := func(want ...uint64) {
		t.Helper()
		if got := slices.DeleteFunc([]uint64{2, 3, 4}, l.Directory().HasExpired); !slices.Equal(got, want) {
			t.Errorf("at epoch %d, got the epochs %v, want %v", l.Epoch, got, want)
		}
	}
	lease(1, 2, 5, "")
	lease(2, 3, 5, "")
	retainFor(t, l, time.Second)
	reportExpired(t, l, 9)
	lease(3, 4, 5, "left the proof window")
	sealUntil(t, l, 44, false, 41)
	wantKept(2, 3)
	lease(1, 2, 5, "")
	sealUntil(t, l, 47, false, 44)
	wantKept(2)
	lease(1, 2, 0, "")
	wantKept()
}
