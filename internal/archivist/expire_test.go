package archivist

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// read is prove as the API goes about it.
func (m *member) read(ctx context.Context, epoch uint64) error {
	if _, err := m.Await(ctx, nil, httpwire.Some(epoch), 0); err != nil {
		return err
	}
	return m.prove(epoch)
}

// purge shortens the retention so that the epochs before first expire, and raises it again.
func (w *world) purge(first uint64) {
	w.edit(func(d *wire.Archives) {
		d.Shorter = []wire.PastRetention{{For: time.Duration(d.Epoch-first) * interval, Until: d.Epoch}}
	})
}

func TestWhatExpiredWhileAnArchiveWasDownIsNeverServed(t *testing.T) {
	w, m := archived(t, 10)
	m.halt()
	w.purge(6)

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := m.open().read(ended, 5); codeOf(err) != httpwire.Recovering {
		t.Errorf("before it has asked a sealer: got %v", err)
	}
	m.halt()
	if err := m.start().read(t.Context(), 5); codeOf(err) != httpwire.OutsideWindow {
		t.Errorf("at its start: got %v", err)
	}
	m.keeps(6, 10)
	w.join(wire.KeyRange{}).start().keeps(6, 10)

	m.halt()
	w.SealersDown.Store(true)
	if expired, kept := m.start().read(t.Context(), 5), m.read(t.Context(), 6); expired == nil || kept != nil {
		t.Errorf("without sealers: got %v for an expired epoch, and %v for the next", expired, kept)
	}
}

func TestALeasedEpochOutlastsTheRetentionAlone(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	w.edit(func(d *wire.Archives) { d.Retention.For, d.Leased = 4*interval, wire.EpochSet{{First: 2, End: 3}} })
	m := w.join(wire.KeyRange{}).start()
	w.sealRandom(4)
	m.sealUntil("has let its first volume expire", func(r *wire.ArchiveInfo) bool { return r.Expired > 30 && r.Next > r.Seen })
	w.closeWindow()
	m.keeps(2, 2, w.epoch()-4, w.epoch())
	m.proves(2, 2)
	m.refuses(3, httpwire.OutsideWindow)
	w.edit(func(d *wire.Archives) { d.Leased = nil })
	w.seal()
	m.refuses(2, httpwire.OutsideWindow)
}

func TestABudgetThatWasRaisedWhileAnArchiveWasDownCounts(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, other := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
	w.sealRandom(2)
	other.keeps(0, 2)
	other.halt()
	w.edit(func(d *wire.Archives) { d.Retention.DiskBytes, d.Find(other.id).Kept = 100<<10, nil })
	for m.reported().Oldest == 0 {
		w.seal(readstest.Put("a", noise(w.epoch(), 4000)))
		w.eventually("the epoch is stored", func() bool { return m.reported().Next > w.epoch() })
	}
	restart := func(budgetBytes int64) *wire.ArchiveInfo {
		m.halt()
		w.closeWindow()
		w.edit(func(d *wire.Archives) { d.Retention.DiskBytes = budgetBytes })
		m.start().sealUntil("reports", func(*wire.ArchiveInfo) bool { return true })
		w.eventually("the epoch is stored", func() bool { return m.reported().Next > w.epoch() })
		return m.reported()
	}
	if r := restart(100 << 10); !r.OverBudget {
		t.Errorf("under the same budget: got %+v", r.ArchiveReport)
	}
	if r := restart(1 << 40); r.OverBudget || len(w.listed().Gaps(r)) > 0 {
		t.Errorf("got %+v, want neither an excess nor a gap", r.ArchiveReport)
	}
	other.start()
	m.sealUntil("has its first epochs again", func(r *wire.ArchiveInfo) bool { return r.Kept.Has(0) })
}

func TestARetentionThatWasAppliedByTimeIsNotAppliedAgainByCount(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, _ := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
	for range 10 {
		w.RootTime = w.RootTime.Add(time.Millisecond - interval) // as interim seals are
		w.seal()
	}
	w.purge(6)
	m.sealUntil("has heard", func(r *wire.ArchiveInfo) bool { return r.Expired > 0 || r.Seen > 20 })
	m.proves(1, 10)
}

// An urgent report, or one just after a request for the list, finds the sealers at the same epoch.
func TestALeaseIsHeededAfterAReportThatBroughtNoNews(t *testing.T) {
	w, m := archived(t, 10)
	w.eventually("it has reported the newest epoch twice", func() bool { return m.reported().Seen == 10 && m.InService() })
	w.edit(func(d *wire.Archives) { d.Leased = wire.EpochSet{{First: 2, End: 3}} })
	w.eventually("it has heard of the lease", func() bool { return m.directory.Load().Leased.Has(2) })
}

func TestALeaseThatComesBetweenTwoReportsIsHeeded(t *testing.T) {
	w, m := archived(t, 10)
	// The reply to one report has a short retention, and the lease follows at once.
	var leasing sync.Once
	var dropped atomic.Bool
	var last atomic.Uint64
	isNews := func(epoch uint64) bool {
		before := last.Swap(epoch)
		return before != 0 && epoch > before
	}
	w.edit(func(*wire.Archives) {
		w.tamper = func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
			if r, isReport := request.(*wire.ArchiveReport); isReport && isNews(reply.(*wire.Archives).Epoch) {
				dropped.CompareAndSwap(false, !r.Kept.Has(2))
				leasing.Do(func() {
					reply.(*wire.Archives).Retention.For = 4 * interval
					w.edit(func(d *wire.Archives) { d.Retention.For, d.Leased = 4*interval, wire.EpochSet{{First: 2, End: 3}} })
				})
			}
			return reply, nil
		}
	})
	m.sealUntil("has let epochs expire", func(r *wire.ArchiveInfo) bool { return r.Expired > 12 })
	if m.proves(2, 2); dropped.Load() {
		t.Error("a report lacked the leased epoch")
	}
}
